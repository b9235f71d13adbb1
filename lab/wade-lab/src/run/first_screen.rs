//! A joiner's chat client fills its first screen with what was said before the join.

use std::time::Duration;

use wade_lab_check::history::{FIRST_SCREEN, Failure, FirstScreen, Id, Time};

use super::Lab;
use crate::{
    client::{Event, User},
    node::Node,
};

const LONG_POLL: Duration = Duration::from_secs(30);

/// Syncs from the token `since` until the room comes, and then scrolls back.
pub(super) async fn fill(lab: &Lab, node: &Node, due: Time, since: Option<String>) {
    let user = node.first_user();
    let outcome = scroll(&user, since).await;
    let (server, done) = (node.name(), lab.recorder.now());
    lab.recorder.record(FirstScreen { server, user: user.id, due, done, outcome });
}

async fn scroll(user: &User, mut since: Option<String>) -> Result<Vec<Id>, Failure> {
    let room = loop {
        let answer = user.follow(since.as_deref(), LONG_POLL).await?;
        match answer.room.filter(|room| !room.left) {
            Some(room) => break room,
            None => since = Some(answer.next_batch),
        }
    };
    let mut screen = Screen { user: &user.id, before_join: None, messages: 0 };
    room.timeline().iter().rev().for_each(|event| screen.add(event));
    let mut from = room.prev_batch().map(str::to_owned);
    while from.is_some() && screen.messages < FIRST_SCREEN {
        let page = user.page_back::<Event>(from.as_deref(), FIRST_SCREEN).await?;
        page.chunk.iter().for_each(|event| screen.add(event));
        from = page.end;
    }
    Ok(screen.before_join.unwrap_or_default())
}

struct Screen<'a> {
    user: &'a str,
    /// `None` until the scroll has come to the join.
    before_join: Option<Vec<Id>>,
    messages: usize,
}

impl Screen<'_> {
    fn add(&mut self, event: &Event) {
        match (&mut self.before_join, event.state_key.as_deref()) {
            (Some(events), state_key) => {
                events.push(event.id());
                self.messages += usize::from(state_key.is_none());
            }
            (None, state_key) => self.before_join = (state_key == Some(self.user)).then(Vec::new),
        }
    }
}
