//! A small internet: a certificate authority, a name server, and HTTPS servers.

use std::{net::Ipv4Addr, sync::Arc};

use axum::{Json, Router, routing::get};
use hickory_resolver::proto::{
    op::{Message, OpCode},
    rr::{RData, Record, RecordType, rdata::SRV},
};
use http::{HeaderMap, header};
use parking_lot::Mutex;
use ruma::{ServerName, api::federation::discovery::get_server_version};
use serde_json::json;
use tokio::net::UdpSocket;
use wade_graph::Identity;

use crate::{
    Error, Settings, Transport,
    discovery::DefaultPorts,
    testing::{Authority, Site},
};

pub(crate) struct World {
    pub(crate) settings: Settings,
    pub(super) ports: DefaultPorts,
    pub(super) identity: Arc<Identity>,
    pub(super) authority: Authority,
    records: Arc<Mutex<Vec<Record>>>,
}

impl World {
    pub(crate) async fn new() -> Self {
        let authority = Authority::generate();
        let records = Arc::default();
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let settings =
            Settings { name_servers: vec![socket.local_addr().unwrap()], ..authority.settings() };
        tokio::spawn(answer_queries(socket, Arc::clone(&records)));

        let identity =
            Arc::new(Identity::from_seed("us.example".try_into().unwrap(), "1".into(), &[1; 32]));
        // Nothing listens on port 1.
        let ports = DefaultPorts { https: 1, federation: 1 };
        Self { settings, ports, identity, authority, records }
    }

    pub(super) fn transport(&self) -> Transport {
        Transport::with_ports(self.identity.clone(), self.settings.clone(), self.ports).unwrap()
    }

    pub(crate) fn address_record(&self, name: &str, ip: Ipv4Addr) {
        self.record(name, RData::A(ip.into()));
    }

    /// Makes this the only record, and one that is never cached.
    pub(super) fn rebind(&self, name: &str, ip: Ipv4Addr) {
        let name = format!("{name}.").parse().unwrap();
        *self.records.lock() = vec![Record::from_rdata(name, 0, RData::A(ip.into()))];
    }

    pub(super) fn service_record(&self, name: &str, priority: u16, port: u16) {
        self.address_record("machine.example", Ipv4Addr::LOCALHOST);
        let target = "machine.example.".parse().unwrap();
        self.record(name, RData::SRV(SRV::new(priority, 1, port, target)));
    }

    fn record(&self, name: &str, data: RData) {
        self.records.lock().push(Record::from_rdata(format!("{name}.").parse().unwrap(), 60, data));
    }

    /// A homeserver that gives the `Host` header it was sent as its software's name.
    pub(super) async fn homeserver(&self, name: &str) -> Site {
        let version = |headers: HeaderMap| async move {
            Json(json!({ "server": { "name": headers[header::HOST].to_str().unwrap() } }))
        };
        let routes = Router::new()
            .route("/_matrix/federation/v1/version", get(version))
            .route("/_matrix/key/v2/server", get(Json(json!({ "server_name": "peer.example" }))));
        self.authority.serve(name, routes).await
    }
}

/// The `Host` header that a request for `server` arrives with at a [`World::homeserver`].
pub(super) async fn host_header(transport: &Transport, server: &str) -> Result<String, Error> {
    let server = <&ServerName>::try_from(server).unwrap();
    let answer = transport.send(server, get_server_version::v1::Request::new()).await?;
    Ok(answer.server.unwrap().name.unwrap())
}

async fn answer_queries(socket: UdpSocket, records: Arc<Mutex<Vec<Record>>>) {
    let mut buffer = [0; 1500];
    while let Ok((length, client)) = socket.recv_from(&mut buffer).await {
        let request = Message::from_vec(&buffer[..length]).unwrap();
        let query = request.queries[0].clone();
        if query.query_type() == RecordType::AAAA
            && query.name().to_ascii().starts_with("drops-aaaa.")
        {
            continue;
        }
        let mut response = Message::response(request.metadata.id, OpCode::Query);
        let asked = |r: &&Record| r.name == *query.name() && r.record_type() == query.query_type();
        response.add_answers(records.lock().iter().filter(asked).cloned());
        response.add_query(query);
        socket.send_to(&response.to_vec().unwrap(), client).await.unwrap();
    }
}
