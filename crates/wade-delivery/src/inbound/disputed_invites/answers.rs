//! What the room's servers say of an invite or a knock, and whose word counts.

use ruma::{EventId, OwnedEventId};

/// What a server says when a user is to leave.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Answer {
    Cites(Vec<OwnedEventId>),
    NothingToLeave,
    NotInTheRoom,
    Silent,
}

impl Answer {
    pub(super) fn cites(&self, event: &EventId) -> bool {
        matches!(self, Self::Cites(ids) if ids.iter().any(|id| id == event))
    }

    /// Whether its server has gone by the room's state.
    pub(super) fn is_informed(&self) -> bool {
        matches!(self, Self::Cites(_) | Self::NothingToLeave)
    }
}

/// The answer of a server other than the one that made the invite, or took the knock.
pub(super) struct ThirdAnswer {
    pub(super) answer: Answer,
    pub(super) has_cited_it_before: bool,
}

/// The answers that count. The `first` server's settles the matter, if it knows. A third server that never
/// got the `invite` has nothing to leave either, or still has the knock. So its denial counts only if it has had
/// the invite, or if the first server has put that `in_doubt` and has since left the room.
pub(super) fn believed(
    invite: &EventId,
    first: Answer,
    in_doubt: bool,
    others: Vec<ThirdAnswer>,
) -> Vec<Answer> {
    if first.is_informed() {
        return vec![first];
    }
    let believes_any = in_doubt && first == Answer::NotInTheRoom;
    let denies = |answer: &Answer| answer.is_informed() && !answer.cites(invite);
    let counts = |it: &ThirdAnswer| !denies(&it.answer) || it.has_cited_it_before || believes_any;
    others.into_iter().filter(counts).map(|it| it.answer).chain([first]).collect()
}

#[cfg(test)]
mod tests {
    use ruma::event_id;

    use super::{Answer::*, *};

    fn is_denied(first: Answer, in_doubt: bool, has_cited_it_before: bool) -> bool {
        let third = ThirdAnswer { answer: NothingToLeave, has_cited_it_before };
        believed(event_id!("$invite"), first, in_doubt, vec![third]).contains(&NothingToLeave)
    }

    #[test]
    fn a_third_server_that_has_had_an_invite_can_deny_it_while_the_inviters_cannot_tell() {
        assert!(is_denied(Silent, false, true));
        assert!(is_denied(NotInTheRoom, false, true));
        assert!(!is_denied(Cites(Vec::new()), true, true));
    }

    #[test]
    fn a_third_server_that_still_has_the_knock_brings_it_back_only_if_it_has_had_the_invite() {
        let knock = Cites(vec![event_id!("$knock").to_owned()]);
        for has_cited_it_before in [false, true] {
            let third = ThirdAnswer { answer: knock.clone(), has_cited_it_before };
            let answers = believed(event_id!("$invite"), Silent, false, vec![third]);
            assert_eq!(answers.contains(&knock), has_cited_it_before);
        }
    }

    #[test]
    fn one_that_may_never_have_had_it_can_only_if_the_inviters_has_doubted_it_and_left() {
        assert!(is_denied(NotInTheRoom, true, false));
        assert!(!is_denied(NotInTheRoom, false, false));
        assert!(!is_denied(Silent, true, false));
    }
}
