//! Hearing a server that joined after us, where nobody else can confirm the state at our join.
//!
//! It cannot tell that state, but it can tell the one at our head. Whatever old event it has there and we
//! lack was left out of one of our supplied states. That counts as its word on the state at our join, with
//! the same trust as if it had listed that, so a liar gains nothing by this way.
//!
//! A state that others have confirmed may be false too, if they were deceived. So a later server whose digest
//! differs from ours is heard as well, but only as a stranger, since it may be the one that was deceived.

use wade_graph::{EventIndex, Graph, Trust};
use wade_rooms::View;

use super::comparison::FIRST_BYTE;
use crate::{
    failure::{Failure, Result},
    peer_client::{Heard, PeerClient},
};

/// Corrects the states that were `supplied` before these events by the present state of `source`,
/// which is trusted `at_most` so far. Says whether it had anything to add.
pub(super) async fn hear(
    source: &PeerClient,
    supplied: &[EventIndex],
    at_most: Trust,
) -> Result<bool> {
    let (room, witness) = (&source.room, &source.server);
    let head = |view: &View| view.status().heads.last().map(|&it| view.event(it)).transpose();
    let Some(head) = room.read(head).await? else { return Ok(false) };
    let ids = source.state_ids(head.id(), FIRST_BYTE).await?;
    let theirs = source.assemble(head.id(), &ids, FIRST_BYTE).await?;
    let theirs = theirs.map_err(|why| Failure::bad_answer(witness, why))?;

    room.until(|status| status.is_steady).await;
    let supplied = supplied.to_vec();
    let words = move |view: &View| view.omitted_from(&supplied, head.index, theirs);
    let words = room.read(words).await?;
    let has_words = !words.is_empty();
    for (event, word) in words {
        if !source.may_tell_state(event.id()).await? {
            continue;
        }
        let comparison = match at_most {
            Trust::Vouched => source.compare_state(&event, word.into(), FIRST_BYTE).await?.0,
            Trust::Stranger => {
                let outcome = room.compare(event.index, word.into(), witness.clone(), at_most);
                let comparison = outcome.await?.map_err(|why| Failure::bad_answer(witness, why))?;
                source.note_dispute(event.index, &comparison, Heard::InFull).await?;
                comparison
            }
        };
        if let corrected @ 1.. = comparison.corrected {
            let (room, event) = (room.id(), event.id());
            tracing::warn!(%room, %witness, %event, corrected, "a later server has corrected the state that a peer supplied");
        }
    }
    Ok(has_words)
}
