//! How PostgreSQL spells our statements, values and errors.

use std::{borrow::Cow, error::Error as StdError, io, iter};

use bytes::BytesMut;
use tokio_postgres::{
    error::SqlState,
    types::{FromSql, IsNull, ToSql, Type, to_sql_checked},
};

use crate::{Error, Value};

type DriverResult<T> = Result<T, Box<dyn StdError + Sync + Send>>;

/// Translates the spellings that [`crate::Database`] names. The collation makes text sort by its
/// bytes, as it does in SQLite, whatever the database's locale is.
pub(super) fn translate(sql: &str) -> String {
    let is_boundary = |c: char| !c.is_ascii_alphanumeric() && c != '_';
    let mut translated = String::new();
    for piece in sql.replace("WITHOUT ROWID", "").split_inclusive(is_boundary) {
        let (word, boundary) = piece.split_at(piece.trim_end_matches(is_boundary).len());
        translated += match word {
            "INTEGER" => "BIGINT",
            "BLOB" => "BYTEA",
            "TEXT" => "TEXT COLLATE \"C\"",
            _ => word,
        };
        translated += if boundary == "?" { "$" } else { boundary };
    }
    translated
}

/// PostgreSQL's text cannot hold NUL, which Matrix allows nearly everywhere. So U+0000 is stored as
/// U+0001 U+0001, and U+0001 as U+0001 U+0002. That keeps equality, order and prefixes.
pub(super) fn escape(text: &str) -> Cow<'_, str> {
    if text.bytes().all(|byte| byte > 1) {
        return text.into();
    }
    text.replace('\u{1}', "\u{1}\u{2}").replace('\0', "\u{1}\u{1}").into()
}

fn unescape(text: &str) -> String {
    if !text.contains('\u{1}') {
        return text.to_owned();
    }
    text.replace("\u{1}\u{1}", "\0").replace("\u{1}\u{2}", "\u{1}")
}

/// A parameter has the type of its value. PostgreSQL infers that of a null from the statement.
pub(super) fn type_of(value: &Value) -> Type {
    match value {
        Value::Null => Type::UNKNOWN,
        Value::Integer(_) => Type::INT8,
        Value::Text(_) => Type::TEXT,
        Value::Blob(_) => Type::BYTEA,
    }
}

impl ToSql for Value {
    fn to_sql(&self, kind: &Type, out: &mut BytesMut) -> DriverResult<IsNull> {
        match self {
            Self::Null => Ok(IsNull::Yes),
            Self::Integer(n) => n.to_sql(kind, out),
            Self::Text(text) => escape(text).to_sql(kind, out),
            Self::Blob(bytes) => bytes.to_sql(kind, out),
        }
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

impl FromSql<'_> for Value {
    fn from_sql(kind: &Type, raw: &[u8]) -> DriverResult<Self> {
        Ok(match *kind {
            Type::INT8 => Self::Integer(i64::from_sql(kind, raw)?),
            Type::INT4 => Self::Integer(i32::from_sql(kind, raw)?.into()),
            Type::BOOL => bool::from_sql(kind, raw)?.into(),
            Type::TEXT => Self::Text(unescape(str::from_utf8(raw)?)),
            Type::BYTEA => raw.into(),
            _ => return Err(format!("cast this {kind} to INTEGER, TEXT or BLOB").into()),
        })
    }

    fn from_sql_null(_: &Type) -> DriverResult<Self> {
        Ok(Self::Null)
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

/// The driver's errors keep what is useful in their sources. A server's details are left out,
/// because they quote the rows concerned.
pub(super) fn describe(error: &tokio_postgres::Error) -> String {
    if let Some(error) = error.as_db_error() {
        return error.message().to_owned();
    }
    let causes = iter::successors(Some(error as &dyn StdError), |&error| error.source());
    Vec::from_iter(causes.map(ToString::to_string)).join(": ")
}

/// The classes are those of appendix A in PostgreSQL's manual.
impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Self {
        let message = describe(&error);
        match error.code() {
            None if is_network_error(&error) => Self::Unavailable(message),
            None => Self::Failed(message),
            Some(&SqlState::UNIQUE_VIOLATION) => Self::Conflict,
            Some(&SqlState::DISK_FULL) => Self::Full,
            Some(&SqlState::DATA_CORRUPTED | &SqlState::INDEX_CORRUPTED) => Self::Damaged(message),
            Some(&SqlState::READ_ONLY_SQL_TRANSACTION) => Self::Unavailable(message),
            Some(state) => match state.code().get(..2) {
                // A bad value, a broken constraint, or a value beyond a limit.
                Some("22" | "23" | "54") => Self::Refused(message),
                // The connection, a forced rollback, resources, locks, or a shutdown.
                Some("08" | "40" | "53" | "55" | "57") => Self::Unavailable(message),
                _ => Self::Failed(message),
            },
        }
    }
}

/// As opposed to a wrong setting or a certificate that is refused, which waiting will not mend.
fn is_network_error(error: &tokio_postgres::Error) -> bool {
    let cause = error.source().and_then(|cause| cause.downcast_ref::<io::Error>());
    error.is_closed() || cause.is_some_and(|cause| cause.kind() != io::ErrorKind::InvalidData)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_words_are_translated() {
        assert_eq!(
            translate("(CONTEXT TEXT, b BLOB, n INTEGER) WITHOUT ROWID; n = ?12"),
            "(CONTEXT TEXT COLLATE \"C\", b BYTEA, n BIGINT) ; n = $12"
        );
    }

    #[test]
    fn escaping_loses_nothing_and_keeps_the_order() {
        let letters = ["", "\0", "\u{1}", "\u{2}", "é"];
        let mut texts = vec![String::new()];
        for _ in 0..4 {
            texts = texts.iter().flat_map(|text| letters.map(|it| text.clone() + it)).collect();
        }
        texts.sort();
        assert!(texts.iter().map(|text| escape(text)).is_sorted());
        for text in texts {
            assert!(!escape(&text).contains('\0'));
            assert_eq!(unescape(&escape(&text)), text);
        }
    }
}
