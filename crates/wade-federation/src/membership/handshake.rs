//! What joining, knocking and leaving through another server share: it offers a template, and we
//! send back a signed event.

use std::{collections::HashSet, time::Duration};

use futures_util::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId,
    OwnedServerName, OwnedUserId, RoomId, RoomVersionId, ServerName, UserId,
};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time::{self, Instant};
use wade_delivery::outside::{named_servers, outside_event};
use wade_graph::{Citations, Draft, Membership, RoomVersion, Unauthorized, Unverified, Verified};
use wade_protocol::{
    Extension,
    fast_join::{KeyHints, Offer},
};
use wade_resync::failure::{Failure, Result};
use wade_rooms::{Arrival, Error};
use wade_tasks::Backoff;

use super::Remote;

/// A cold request and the resident's fetch of our key, at 80 ms a round trip. A server that has
/// not answered by then keeps its chance, but the next one is asked too. Each further silent server
/// gets half as long, so that all have been asked within twice this time.
const HEAD_START: Duration = Duration::from_millis(700);
/// Likewise for the answer to our event. The next server is then sent an event of
/// its own, since it may lack the first one's parents.
const SECOND_HEAD_START: Duration = Duration::from_secs(1);
/// A server that refuses may only have missed an invite or an unban, so the others are heard too.
/// But after this long the user is told, so that a refusal is as quick as a join.
const REFUSAL_DEADLINE: Duration = Duration::from_secs(2);
/// How long a resident has to take in what it lacks.
pub(super) const TIME_TO_CATCH_UP: Duration = Duration::from_millis(1200);
/// One that is still behind then only says to ask again. That is told within a join's 3 s.
const BEHIND_DEADLINE: Duration = Duration::from_millis(2700);
/// Each may end up in the room's history, and costs a resident a whole answer.
const MAX_SENT_AT_ONCE: usize = 2;
const MAX_SERVERS: usize = 20;

const AUTHORIZER: &str = "join_authorised_via_users_server";

/// A user's wish to change their own membership of a room that we cannot change it in.
#[derive(Clone)]
pub(super) struct MembershipRequest {
    pub(super) room: OwnedRoomId,
    pub(super) user: OwnedUserId,
    pub(super) membership: Membership,
    pub(super) content: CanonicalJsonObject,
}

/// What came of an offer: our event, to be sent to the server that made it.
#[derive(Clone)]
pub(super) struct Signed {
    pub(super) server: OwnedServerName,
    pub(super) version: RoomVersion,
    pub(super) event: Verified,
    pub(super) key_hints: Option<KeyHints>,
}

#[derive(Deserialize)]
struct Template {
    #[serde(rename = "type")]
    kind: String,
    room_id: OwnedRoomId,
    sender: OwnedUserId,
    state_key: OwnedUserId,
    content: TemplateContent,
    prev_events: Vec<OwnedEventId>,
    auth_events: Vec<OwnedEventId>,
    depth: u64,
}

#[derive(Deserialize)]
struct TemplateContent {
    membership: Membership,
    join_authorised_via_users_server: Option<OwnedUserId>,
}

impl MembershipRequest {
    pub(super) fn new(
        room: &RoomId,
        user: &UserId,
        membership: Membership,
        mut content: CanonicalJsonObject,
    ) -> Self {
        content.remove(AUTHORIZER);
        Self { room: room.to_owned(), user: user.to_owned(), membership, content }
    }

    pub(super) fn draft(&self) -> Draft {
        Draft::membership(&self.user, &self.user, self.membership, self.content.clone())
    }

    /// The peer chooses where in the graph the event goes and who authorized it, and nothing else.
    fn fill_in(
        &self,
        template: &RawValue,
        origin_server_ts: MilliSecondsSinceUnixEpoch,
    ) -> Result<(Draft, Citations), String> {
        let Template { kind, room_id, sender, state_key, content, prev_events, auth_events, depth } =
            serde_json::from_str(template.get()).map_err(|error| error.to_string())?;
        if (&*kind, content.membership) != ("m.room.member", self.membership)
            || (&room_id, &sender, &state_key) != (&self.room, &self.user, &self.user)
        {
            return Err("the template is for another event than we asked for".to_owned());
        }
        let mut draft = self.draft();
        if let (Membership::Join, Some(user)) =
            (self.membership, content.join_authorised_via_users_server)
        {
            // Our signature would pass for that user's word too.
            if user.server_name() == self.user.server_name() {
                return Err("the template has one of our own users authorize the join".to_owned());
            }
            draft.content.insert(AUTHORIZER.to_owned(), user.as_str().into());
        }
        Ok((draft, Citations { prev_events, auth_events, depth, origin_server_ts }))
    }
}

impl Remote {
    /// `via`, and then the servers that we have our own reasons to think are in the room.
    pub(super) async fn servers_for(
        &self,
        wish: &MembershipRequest,
        via: &[OwnedServerName],
    ) -> Result<Vec<OwnedServerName>> {
        let (mut servers, mut named) = (via.to_vec(), Vec::new());
        let outside = outside_event(&self.store, &wish.user, &wish.room).await?;
        if let Some(inviter) = outside.map(|(_, event)| event.sender().server_name().to_owned())
            && (wish.membership == Membership::Leave
                || self.has_a_say(&wish.room, &inviter).await?)
        {
            servers.push(inviter);
            let outside = self.record(&wish.room, &wish.user).await?.and_then(|it| it.outside);
            named.extend(outside.iter().flat_map(|it| named_servers(&wish.room, it)));
        }
        if let Some(status) = self.rooms.get(&wish.room).map(|room| room.status()) {
            servers.extend(status.resync.map(|resync| resync.resident));
            servers.extend(status.destinations.servers().take(MAX_SERVERS).cloned());
        }
        let mut servers = self.first_peers(servers.into_iter().chain(named));
        if servers.is_empty() {
            servers = self.first_peers(wish.room.server_name().map(Into::into));
        }
        Ok(servers)
    }

    /// As many different `servers` as are asked for one wish, without ourselves.
    fn first_peers(
        &self,
        servers: impl IntoIterator<Item = OwnedServerName>,
    ) -> Vec<OwnedServerName> {
        let mut seen = HashSet::from([self.identity.server_name.clone()]);
        servers.into_iter().filter(|it| seen.insert(it.clone())).take(MAX_SERVERS).collect()
    }

    /// Asks `servers` in turn to `make` an offer and has `send` return it signed, until one's answer
    /// has been brought to `conclude`. Two sends may be under way at once, but only one conclusion.
    /// An offer comes with the server that made it, which need not be the one that was asked.
    pub(super) async fn handshake<Make, Send, Answer, Conclude>(
        &self,
        wish: &MembershipRequest,
        servers: &[OwnedServerName],
        make: impl Fn(OwnedServerName) -> Make,
        send: impl Fn(Signed) -> Send,
        conclude: impl Fn(Answer) -> Conclude,
    ) -> Result<()>
    where
        Make: Future<Output = Result<(OwnedServerName, Offer)>>,
        Send: Future<Output = Result<Answer>>,
        Conclude: Future<Output = Result<()>>,
    {
        let earliest = self.rooms.date_from_outside(&wish.room, &wish.user).await?;
        let mut unasked = servers.iter().cloned().peekable();
        let (mut offers, mut sent) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut most_telling, mut last_asked) = (Failure::NoServers, None);
        let (began, mut head_start, mut refused_at) = (Instant::now(), HEAD_START, None);
        loop {
            let deadline = refused_at.map(|at| when_to_tell(&most_telling, began, at));
            let is_overdue = deadline.is_some_and(|deadline| deadline <= Instant::now());
            let may_send = sent.len() < MAX_SENT_AT_ONCE && !is_overdue;
            if may_send {
                last_asked = unasked.next();
                offers.extend(last_asked.clone().map(&make));
            }
            if (offers.is_empty() || is_overdue) && sent.is_empty() {
                return Err(most_telling);
            }
            let answer = tokio::select! {
                biased;
                Some(answer) = sent.next() => answer,
                Some(offer) = offers.next(), if may_send => {
                    match offer.and_then(|(server, offer)| self.sign(wish, server, offer, earliest)) {
                        Ok(signed) => {
                            sent.push(send(signed));
                            let answer = time::timeout(SECOND_HEAD_START, sent.next()).await;
                            let Ok(Some(answer)) = answer else { continue };
                            answer
                        }
                        Err(failure) => Err(failure),
                    }
                }
                () = self.head_start(head_start, last_asked.as_ref(), unasked.peek().cloned()),
                    if may_send && unasked.len() > 0 =>
                {
                    head_start /= 2;
                    continue;
                }
                Some(()) = OptionFuture::from(deadline.map(time::sleep_until)), if sent.is_empty() => {
                    return Err(most_telling);
                }
            };
            let outcome = match answer {
                Ok(answer) => conclude(answer).await,
                Err(failure) => Err(failure),
            };
            match outcome {
                Err(
                    failure
                    @ (Failure::Peer(..) | Failure::Behind | Failure::UnsupportedVersion(_)),
                ) => {
                    tracing::info!(room = %wish.room, "no {}: {failure}", wish.membership.as_str());
                    if is_refusal(&failure) {
                        refused_at.get_or_insert_with(Instant::now);
                        head_start = Duration::ZERO;
                    }
                    if weight(&failure) > weight(&most_telling) {
                        most_telling = failure;
                    }
                }
                concluded => return concluded,
            }
        }
    }

    /// A resident does not send us our own knock or leave back, and our state must have it if we are
    /// in the room. If the room does not take it now, comparing heads will bring it.
    pub(super) async fn hand_to_room(&self, event: Verified, server: OwnedServerName) {
        if let Some(room) = self.rooms.get(event.room_id()).filter(|room| room.status().is_live())
            && let Err(error) = room.receive(vec![event], server, Arrival::Pushed).await
        {
            tracing::debug!(room = %room.id(), "our own member event was not taken in: {error}");
        }
    }

    /// Waits for `full`, or for half of it if `asked` has not even served its keys by then and
    /// `next` is a Wade server that has.
    async fn head_start(
        &self,
        full: Duration,
        asked: Option<&OwnedServerName>,
        next: Option<OwnedServerName>,
    ) {
        time::sleep(full / 2).await;
        let keys = &self.peer_clients.keys;
        let is_silent = asked.is_some_and(|asked| !keys.has_met(asked));
        if !(is_silent && next.is_some_and(|next| keys.shares(&next, Extension::FastJoin))) {
            time::sleep(full / 2).await;
        }
    }

    fn sign(
        &self,
        wish: &MembershipRequest,
        server: OwnedServerName,
        offer: Offer,
        earliest: MilliSecondsSinceUnixEpoch,
    ) -> Result<Signed> {
        let version = RoomVersion::try_from(&offer.room_version.unwrap_or(RoomVersionId::V1))?;
        let filled = wish.fill_in(&offer.event, earliest.max(MilliSecondsSinceUnixEpoch::now()));
        let (draft, citations) = filled.map_err(|why| Failure::bad_answer(&server, why))?;
        let event = draft.sign(version, Some(&wish.room), &citations, &self.identity);
        let event = event.map_err(|why| Failure::bad_answer(&server, why))?;
        Ok(Signed { server, version, event, key_hints: offer.key_hints })
    }
}

/// Our own refusal, after which no other server is asked.
pub(super) fn refusal(why: &str) -> Failure {
    Error::from(Unauthorized(why.to_owned())).into()
}

/// Leaves the sending to the conclusion, for an event that nobody is in a hurry over.
pub(super) async fn sent_singly(signed: Signed) -> Result<Signed> {
    Ok(signed)
}

/// Repeats an `attempt` for as long as its failure may pass. A restart begins the week afresh.
pub(super) async fn for_a_week<Attempt: Future<Output = Result<()>>>(
    attempt: impl Fn() -> Attempt,
) {
    const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_hours(1));
    for n in 0..180 {
        time::sleep(BACKOFF.nth(n)).await;
        if !attempt().await.as_ref().is_err_and(may_pass) {
            break;
        }
    }
}

/// Whether a server that is in the room has said no. One that cannot authorize a restricted join says
/// 400, and another may well be able to, but it has no longer for that than for any other second opinion.
fn is_refusal(failure: &Failure) -> bool {
    const CODES: [&str; 3] =
        ["M_INCOMPATIBLE_ROOM_VERSION", "M_UNABLE_TO_AUTHORISE_JOIN", "M_UNABLE_TO_GRANT_JOIN"];
    let errcode = failure.refusal().and_then(|refusal| refusal.errcode.as_deref());
    matches!(failure, Failure::UnsupportedVersion(_) | Failure::Behind)
        || failure.denial().map(u16::from) == Some(403)
        || errcode.is_some_and(|errcode| CODES.contains(&errcode))
}

/// When to stop waiting for other servers' offers, if the first refusal came at `refused_at`.
fn when_to_tell(refusal: &Failure, began: Instant, refused_at: Instant) -> Instant {
    let (usual, latest) =
        ((began + REFUSAL_DEADLINE).max(refused_at + HEAD_START), began + BEHIND_DEADLINE);
    // If it is too late for that anyway, our own link may be slow, and the others need their time.
    if matches!(refusal, Failure::Behind) && refused_at < latest {
        usual.min(latest)
    } else {
        usual
    }
}

/// Whether to try again later. A resident that is resyncing says 404, so only a plain no is final.
pub(super) fn may_pass(failure: &Failure) -> bool {
    match failure {
        Failure::Peer(..) => !matches!(failure.denial().map(u16::from), Some(400 | 403)),
        Failure::Behind | Failure::Room(Error::Store(_)) => true,
        _ => false,
    }
}

/// A server that knows the room and says no tells the user more than one that is not in it.
fn weight(failure: &Failure) -> u8 {
    match (failure, failure.status().map(u16::from)) {
        (Failure::NoServers, _) => 0,
        (_, Some(403)) => 4,
        (Failure::UnsupportedVersion(_) | Failure::Behind, _) | (_, Some(400 | 429)) => 3,
        (_, Some(404)) => 2,
        _ => 1,
    }
}

/// Our own `event`, with nothing from the `copy` that came back but the signatures of `signer`.
pub(super) fn countersigned(
    version: RoomVersion,
    event: &Verified,
    copy: &RawValue,
    signer: &ServerName,
) -> Result<Unverified, String> {
    let copy: CanonicalJsonValue = serde_json::from_str(copy.get()).map_err(|e| e.to_string())?;
    let theirs = ["signatures", signer.as_str()]
        .into_iter()
        .try_fold(&copy, |within, name| within.as_object()?.get(name))
        .filter(|signatures| signatures.is_object())
        .ok_or_else(|| format!("{signer} has not signed the event"))?;
    #[expect(clippy::disallowed_methods, reason = "the event stays here")]
    let mut object = event.to_object();
    if let Some(CanonicalJsonValue::Object(signatures)) = object.get_mut("signatures") {
        signatures.insert(signer.to_string(), theirs.clone());
    }
    Unverified::from_object(version, object).map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use ruma::{room_id, user_id};
    use serde_json::{Value, json, value::to_raw_value};

    use super::*;

    fn join_from(change: impl FnOnce(&mut Value)) -> Result<Draft, String> {
        let mut template = json!({
            "type": "m.room.member", "room_id": "!room:hub", "sender": "@ada:home",
            "state_key": "@ada:home", "content": { "membership": "join" },
            "prev_events": ["$a"], "auth_events": ["$b"], "depth": 7,
        });
        change(&mut template);
        let (room, user) = (room_id!("!room:hub"), user_id!("@ada:home"));
        let wish = MembershipRequest::new(room, user, Membership::Join, CanonicalJsonObject::new());
        wish.fill_in(&to_raw_value(&template).unwrap(), MilliSecondsSinceUnixEpoch::now())
            .map(|(draft, _)| draft)
    }

    #[test]
    fn a_rejoin_is_answered_at_once_if_one_resident_is_behind_and_the_others_silent() {
        let began = Instant::now();
        // The silent ones have had their head starts, and the last its time to catch up.
        let refused_at = began + 2 * HEAD_START + TIME_TO_CATCH_UP;

        let told = when_to_tell(&Failure::Behind, began, refused_at);

        assert!(told < began + Duration::from_secs(3));
    }

    #[test]
    fn a_resident_cannot_put_words_in_a_users_mouth() {
        let draft = join_from(|t| t["content"]["displayname"] = "Fool".into()).unwrap();
        assert_eq!(Vec::from_iter(draft.content.keys()), ["membership"]);

        assert!(join_from(|t| t["type"] = "m.room.power_levels".into()).is_err());
        assert!(join_from(|t| t["room_id"] = "!other:hub".into()).is_err());
        assert!(join_from(|t| t["state_key"] = "@bob:home".into()).is_err());
        assert!(join_from(|t| t["content"]["membership"] = "ban".into()).is_err());
    }

    #[test]
    fn a_resident_may_name_an_authorizer_but_not_one_of_ours() {
        let draft = join_from(|t| t["content"][AUTHORIZER] = "@mod:hub".into()).unwrap();
        assert_eq!(draft.content[AUTHORIZER].as_str(), Some("@mod:hub"));
        assert!(join_from(|t| t["content"][AUTHORIZER] = "@admin:home".into()).is_err());
    }
}
