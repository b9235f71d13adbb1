//! How long a search listens to its sources, and when it believes them.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{FutureExt, StreamExt, future::OptionFuture, stream::FuturesUnordered};
use ruma::{OwnedServerName, ServerName};
use tokio::time::{self, Instant};

use super::{
    document::Document,
    fetch::{Answers, GRACE},
    held::{HeldKeys, ON_APPROVAL, Provenance},
    owners::Question,
    queries::Busy,
    testimony::Testimony,
};
use crate::{KeyNeed, KeyRing, Urgency, Witnesses};

/// After this long the rest are asked too.
const FIRST_WITNESSES_TURN: Duration = Duration::from_secs(1);

/// A join waits no longer, after the owners' grace, for a second witness (journal/291).
const HASTY_HEARING: Duration = Duration::from_secs(1);

impl KeyRing {
    /// Takes in answers until no need is left, or no answer is still to come.
    pub(super) async fn weigh(
        &self,
        needs: &mut Vec<KeyNeed>,
        witnesses: &Witnesses,
        rest: Vec<OwnedServerName>,
        questions: Vec<Question>,
        mut answers: Answers,
        pace: Urgency,
    ) -> Result<(), Busy> {
        let mut owners: FuturesUnordered<_> = questions.into_iter().map(Question::ended).collect();
        let (mut testimony, mut if_unmet) = (Testimony::default(), Ok(()));
        let mut rest_due = (!rest.is_empty()).then(|| Instant::now() + FIRST_WITNESSES_TURN);
        // The first witness to speak is not believed until the others have had time to differ.
        let mut verdict_due = None;
        let hearing_ends = matches!(pace, Urgency::Hasty).then(|| Instant::now() + HASTY_HEARING);
        let mut on_approval = Vec::new();
        while !needs.is_empty() {
            if answers.is_empty() {
                let next = if verdict_due.is_some() { &mut verdict_due } else { &mut rest_due };
                *next = next.map(|_| Instant::now());
            }
            tokio::select! {
                // Hundreds of silent owners time out together, and deserve one look at the needs.
                Some(()) = owners.next() => while let Some(Some(())) = owners.next().now_or_never() {},
                Some(answer) = answers.join_next() => {
                    match answer {
                        Ok((_, Err(busy))) => if_unmet = Err(busy),
                        Ok((source, Ok(documents))) if self.0.notaries.contains(&source) => {
                            self.learn_from_notary(documents);
                        }
                        Ok((witness, Ok(documents))) => for document in documents {
                            testimony.hear(&witness, document);
                            let soon = Instant::now() + GRACE;
                            verdict_due = Some(verdict_due.map_or(soon, |due| soon.min(due)));
                        },
                        Err(error) => tracing::error!(%error, "a key query was lost"),
                    }
                    // Waiting would not stop two who lie together: they could invent a key's ID.
                    self.believe(&testimony, needs, witnesses, |_| false);
                    if answers.is_empty() {
                        verdict_due = Some(Instant::now());
                    }
                }
                Some(()) = OptionFuture::from(rest_due.map(time::sleep_until)) => {
                    rest_due = None;
                    let needs = self.worth_asking(needs, witnesses);
                    self.query_more(&mut answers, &needs, &rest, Urgency::Thrifty);
                    verdict_due = verdict_due.or(answers.is_empty().then(Instant::now));
                }
                Some(()) = OptionFuture::from(verdict_due.map(time::sleep_until)) => {
                    verdict_due = None;
                    // Nobody chose a moderator's server, so it does not win by being the quickest.
                    let all_are_heard = answers.is_empty() && rest_due.is_none();
                    let suffices = |lone: &ServerName| all_are_heard || witnesses.has_chosen(lone);
                    self.believe(&testimony, needs, witnesses, suffices);
                    if hearing_ends.is_some_and(|end| end <= Instant::now()) {
                        on_approval.extend(self.take_on_approval(&testimony, needs, witnesses));
                    } else if !answers.is_empty() {
                        verdict_due = hearing_ends;
                    }
                }
                else => break,
            }
            needs.retain(|need| !self.meets(need, &witnesses.room));
        }
        if !on_approval.is_empty() {
            tokio::spawn(self.clone().hear_out(on_approval, witnesses.clone(), testimony, answers));
        }
        if needs.is_empty() { Ok(()) } else { if_unmet }
    }

    /// Takes the keys that several witnesses stand for, or a lone one that `suffices`.
    pub(super) fn believe(
        &self,
        testimony: &Testimony,
        needs: &[KeyNeed],
        witnesses: &Witnesses,
        suffices: impl Fn(&ServerName) -> bool,
    ) {
        for server in BTreeSet::from_iter(needs.iter().map(|need| &*need.server)) {
            for (word, key) in testimony.findings(server, &suffices) {
                self.0.ring.update(server, |held| held.hear(&witnesses.room, word, key));
            }
        }
    }

    /// Takes any lone witness's word for now, but for no key whose ID it has chosen itself. Gives the
    /// needs for which it did, which are then to be [heard out](Self::hear_out).
    fn take_on_approval(
        &self,
        testimony: &Testimony,
        needs: &[KeyNeed],
        witnesses: &Witnesses,
    ) -> Vec<KeyNeed> {
        let mut taken = Vec::new();
        for need in needs {
            let findings = testimony.findings(&need.server, |_| true).into_iter();
            for (_, key) in findings.filter(|(_, key)| need.key_ids.contains(&key.id)) {
                self.0
                    .ring
                    .update(&need.server, |held| held.hear(&witnesses.room, ON_APPROVAL, key));
                taken.push(need.clone());
            }
        }
        taken
    }

    /// Leaves the keys as they would be if we had waited for all `answers`. One that does not stand
    /// is disputed, so that the [audit](wade_resync::key_revocation) withdraws what it has let in.
    async fn hear_out(
        self,
        needs: Vec<KeyNeed>,
        witnesses: Witnesses,
        mut testimony: Testimony,
        mut answers: Answers,
    ) {
        while let Some(answer) = answers.join_next().await {
            if let Ok((source, Ok(documents))) = answer {
                self.note_answer(&mut testimony, &source, documents);
            }
        }
        self.believe(&testimony, &needs, &witnesses, |_| true);
        for need in needs {
            self.0.ring.update(&need.server, HeldKeys::withdraw_unapproved);
        }
    }

    /// A notary's word counts at once, and a witness's is kept for weighing.
    pub(super) fn note_answer(
        &self,
        testimony: &mut Testimony,
        source: &OwnedServerName,
        documents: Vec<Document>,
    ) {
        if self.0.notaries.contains(source) {
            self.learn_from_notary(documents);
        } else {
            documents.into_iter().for_each(|document| testimony.hear(source, document));
        }
    }

    pub(super) fn learn_from_notary(&self, documents: Vec<Document>) {
        for Document { server, keys, .. } in documents {
            self.0.ring.update(&server, |held| {
                keys.into_iter().for_each(|key| held.learn(Provenance::Notary, key));
            });
        }
    }
}
