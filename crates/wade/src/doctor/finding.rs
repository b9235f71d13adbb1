//! The outcome of one check. Whatever is wrong comes with what to do about it.

pub(super) enum Finding {
    Fine(String),
    /// The server may work all the same, or it could not be told whether it does.
    Warning {
        what: String,
        fix: String,
    },
    Failure {
        what: String,
        fix: String,
    },
}

impl Finding {
    pub(super) fn fine(what: impl Into<String>) -> Self {
        Self::Fine(what.into())
    }

    pub(super) fn warning(what: impl Into<String>, fix: impl Into<String>) -> Self {
        Self::Warning { what: what.into(), fix: fix.into() }
    }

    pub(super) fn failure(what: impl Into<String>, fix: impl Into<String>) -> Self {
        Self::Failure { what: what.into(), fix: fix.into() }
    }

    pub(super) fn is_failure(&self) -> bool {
        matches!(self, Self::Failure { .. })
    }

    pub(super) fn print(&self, topic: &str) {
        let (mark, what, fix) = match self {
            Self::Fine(what) => ("ok", what, None),
            Self::Warning { what, fix } => ("warn", what, Some(fix)),
            Self::Failure { what, fix } => ("FAIL", what, Some(fix)),
        };
        // Other servers choose some of these words.
        println!("{mark:<6}{topic:<14}{}", what.replace(char::is_control, " "));
        if let Some(fix) = fix {
            println!("{:<20}{fix}", "");
        }
    }
}
