//! An experiment: counting on write, as Synapse does. `COUNT_ON_WRITE=1` in the environment turns it
//! on. Each event is evaluated for every local member, who gets a row if it notifies them, and a sync
//! counts those rows. It leaves out what would only add to its cost: threads, redactions,
//! withdrawals, deleting rows that have been read, and a durable position.

use std::{collections::HashMap, sync::LazyLock};

use ruma::OwnedRoomId;
use wade_rooms::{LogIndex, Result, Rooms};
use wade_store::{
    Batch, Store,
    change_index::{Kind, Subject},
};

use crate::notifications::Notifications;

pub(crate) static IS_ON: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("COUNT_ON_WRITE").is_some());

pub(crate) async fn run(store: Store, rooms: Rooms, notifications: Notifications) -> Result<()> {
    let (mut since, mut done) = (store.changes().head(), HashMap::<OwnedRoomId, LogIndex>::new());
    loop {
        let head = store.changes().head_after(since).await;
        for (subject, kinds) in store.changes().all_changed(since).unwrap_or_default() {
            let Subject::Room(id) = subject else { continue };
            let Some(room) = rooms.get(&id).filter(|_| kinds.has(Kind::Events)) else { continue };
            let (start, notifications) = (done.get(&id).copied(), notifications.clone());
            let evaluate = move |view: &wade_rooms::View| -> Result<_> {
                let mut batch = Batch::default();
                let Some(mark) = view.mark(head.position)? else { return Ok((batch, None)) };
                let start = start.unwrap_or(LogIndex::start_of(mark.log_end.participation()));
                for join in view.members_on(&view.status().us, usize::MAX)? {
                    let found =
                        notifications.of(join.sender(), |it| it.between(view, start, mark))?;
                    for it in found {
                        batch.add_notification(
                            join.sender(),
                            view.number(),
                            it.log_index,
                            it.is_highlight,
                        );
                    }
                }
                Ok((batch, Some(mark.log_end)))
            };
            let (batch, end) = room.read(evaluate).await?;
            if !batch.is_empty() {
                store.commit(batch).await?;
            }
            done.extend(end.map(|end| (id, end)));
        }
        since = head;
    }
}
