//! Sending a join and receiving its answer, with a [primer](wade_protocol::primer) if the offer names one.

use std::{
    fs::File,
    io::{self, Read, Seek, Write},
    os::unix::fs::FileExt,
    pin::pin,
    time::Duration,
};

use futures_util::{FutureExt, future};
use ruma::{ServerName, api::federation::membership::create_join_event};
use wade_graph::escaping::Rewriter;
use wade_keys::verify::usable;
use wade_net::Limits;
use wade_protocol::{
    Extended,
    primer::{self, Answer, MAX_BYTES},
};
use wade_resync::{
    failure::{Failure, Result},
    large_answer::Spooled,
};
use wade_tasks::{blocking, joined};

use super::{Sent, flow::Flow};
use crate::{
    handshake_event,
    membership::{Remote, handshake::Signed},
    primer::restore,
};

/// A resident that will not omit the members of a huge room needs minutes to gather them.
const FIRST_BYTE: Duration = Duration::from_secs(300);

/// It is only a short cut, and its resident keeps it no longer.
const PRIMER: Limits = Limits { timeout: Duration::from_secs(4), max_bytes: MAX_BYTES as u64 };

const PRIMED: &[u8] = br#"{"org.riverbendcommons.primed""#;

/// An answer as it has come.
enum Received {
    Whole(Spooled),
    Primed(Answer, File),
}

impl Remote {
    pub(super) async fn send_join(&self, mut signed: Signed, flow: &Flow) -> Result<Sent> {
        tracing::debug!(resident = %signed.server, "sending the join");
        let (resident, is_brief) = (signed.server.clone(), signed.key_hints.is_some());
        let id = signed.key_hints.as_ref().and_then(|hints| hints.primer);
        let mut primer = pin!(future::maybe_done(self.fetch_primer(&resident, id)));
        // It is the longest, so it sets out first and has the warm connection.
        future::poll_immediate(&mut primer).await;
        let prefetch = self.look_ahead(&mut signed);
        let send = |primer| self.put_join(&signed, primer, is_brief, flow);
        let mut received = tokio::select! {
            biased;
            received = send(id) => received?,
            never = primer.as_mut().then(|()| future::pending()) => never,
        };
        if let Received::Primed(answer, file) = received {
            primer.as_mut().await;
            let sealed = primer.take_output().flatten();
            received = match joined(blocking(move || usable(unpack(sealed?, &answer, file)))).await
            {
                Some(answer) => Received::Whole(answer),
                // The resident has taken the join, and will answer it again.
                None => send(None).await?,
            };
        }
        match received {
            Received::Whole(answer) => Ok(Sent { signed, answer, prefetch }),
            Received::Primed(..) => Err(Failure::bad_answer(&resident, "it needs a primer")),
        }
    }

    async fn fetch_primer(&self, resident: &ServerName, id: Option<u64>) -> Option<Vec<u8>> {
        let request = primer::Request::new(id?);
        let answer = self.peer_clients.transport.send_for_bytes(resident, request, PRIMER).await;
        let answer = answer
            .inspect_err(|error| tracing::debug!(%resident, "the primer has not come: {error}"));
        answer
            .ok()
            .map(|answer| answer.into_body().into())
            .inspect(|_| tracing::debug!("the primer is here"))
    }

    async fn put_join(
        &self,
        signed: &Signed,
        primer: Option<u64>,
        is_brief: bool,
        flow: &Flow,
    ) -> Result<Received> {
        let (join, bulk) = (&signed.event, &self.peer_clients.bulk);
        let (id, pdu) = (join.id().to_owned(), handshake_event::json(join).to_owned());
        let mut request = create_join_event::v2::Request::new(join.room_id().to_owned(), id, pdu);
        request.omit_members = true;
        let parameter = primer.map(|id| format!("{}={id}", primer::PARAMETER));
        let request = Extended { request, parameter, preference: None };
        let begun = bulk.begin(&signed.server, request, FIRST_BYTE).await?;
        tracing::debug!(resident = %signed.server, "the answer has begun");
        let begun = if is_brief { flow.follow(begun) } else { flow.admit(begun).await };
        bulk.finish(&signed.server, begun, Received::read).await
    }
}

impl Received {
    /// This blocks.
    fn read(file: File) -> serde_json::Result<Self> {
        let mut start = [0; PRIMED.len()];
        if file.read_exact_at(&mut start, 0).is_err() || start != PRIMED {
            return Spooled::read(file).map(Self::Whole);
        }
        let json = io::BufReader::new((&file).take(2 * MAX_BYTES as u64));
        Ok(Self::Primed(serde_json::from_reader(json)?, file))
    }
}

/// Puts the whole answer in the `file` that had the primed one. This blocks.
fn unpack(sealed: Vec<u8>, answer: &Answer, mut file: File) -> io::Result<Spooled> {
    let whole = Rewriter::escaping().rewrite(restore(sealed, answer)?);
    file.set_len(0)?;
    file.rewind()?;
    file.write_all(&whole)?;
    file.rewind()?;
    Ok(Spooled::read(file)?)
}
