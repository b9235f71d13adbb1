//! The name server that real servers ask in a run whose servers have names.

use std::{collections::HashMap, net::Ipv4Addr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use hickory_resolver::proto::{
    op::{Message, OpCode, ResponseCode},
    rr::{Name, RData, Record, RecordType, rdata::SOA},
};
use tokio::{net::UdpSocket, time::sleep};

use crate::plan::Cast;

const LIFETIME_S: u32 = 3600;

/// Answers each query after `delay`, for as long as the lab runs.
pub(super) async fn start(cast: &Cast, delay: Duration) -> Result<()> {
    let Some(address) = cast.all().find_map(|part| part.name_server()) else { return Ok(()) };
    let socket = UdpSocket::bind(address).await.with_context(|| format!("cannot use {address}"))?;
    // A newcomer asks about thousands of names at once. The system may allow less.
    socket2::SockRef::from(&socket).set_recv_buffer_size(16 << 20)?;
    let mut hosts = HashMap::new();
    for part in cast.all() {
        hosts.insert(Name::from_ascii(format!("{}.", part.name))?, part.ip);
    }
    let socket = Arc::new(socket);
    tokio::spawn(async move {
        let mut query = [0; 1500];
        while let Ok((length, asker)) = socket.recv_from(&mut query).await {
            let (socket, answer) = (socket.clone(), answer(&hosts, &query[..length]));
            tokio::spawn(async move {
                sleep(delay).await;
                socket.send_to(&answer?, asker).await.ok()
            });
        }
    });
    Ok(())
}

fn answer(hosts: &HashMap<Name, Ipv4Addr>, query: &[u8]) -> Option<Vec<u8>> {
    let mut request = Message::from_vec(query).ok()?;
    let query = request.queries.pop()?;
    let mut response = Message::response(request.metadata.id, OpCode::Query);
    let (name, found) = (query.name().clone(), hosts.get(query.name()));
    if let Some(&ip) = found.filter(|_| query.query_type() == RecordType::A) {
        response.add_answer(Record::from_rdata(name, LIFETIME_S, RData::A(ip.into())));
    } else {
        // This says for how long the absence may be remembered.
        let zone = SOA::new(Name::root(), Name::root(), 1, 0, 0, 0, LIFETIME_S);
        response.add_authority(Record::from_rdata(name.base_name(), LIFETIME_S, RData::SOA(zone)));
    }
    if found.is_none() {
        response.metadata.response_code = ResponseCode::NXDomain;
    }
    response.add_query(query);
    response.to_vec().ok()
}
