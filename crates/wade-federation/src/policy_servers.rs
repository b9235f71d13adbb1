//! The request by which a room's policy server is asked to sign an event.

use futures_util::future::BoxFuture;
use http::StatusCode;
use ruma::{ServerName, api::federation::policy::sign_event::v1::Request};
use wade_graph::Pdu;
use wade_http::MatrixError;
use wade_limits::sizes;
use wade_net::{Limits, Transport};
use wade_resync::failure::{Failure, RemoteError};
use wade_rooms::{PolicyClient, PolicyRefusal};

pub(crate) struct Client(pub Transport);

impl Client {
    async fn ask(&self, server: &ServerName, event: &Pdu) -> Result<String, MatrixError> {
        #[expect(clippy::disallowed_methods, reason = "the room has chosen to show it every event")]
        let request = Request::new(event.json().to_owned());
        let answer = self.0.send_within(server, request, Limits::up_to(sizes::EVENT_ANSWER));
        let answer = answer.await.map_err(|error| {
            let error = MatrixError::from(RemoteError::from(Failure::at(server)(error)));
            match error.status() {
                // That is no verdict: it does not know the room, or not yet.
                StatusCode::NOT_FOUND => {
                    MatrixError::new(StatusCode::BAD_GATEWAY, "M_UNKNOWN", error.message())
                }
                _ => error,
            }
        })?;
        // Earlier policy servers refuse by answering with no signature.
        let refusal = || MatrixError::forbidden("The room's policy server has refused the event");
        answer.ed25519_signature(server).map(str::to_owned).ok_or_else(refusal)
    }
}

impl PolicyClient for Client {
    fn sign<'a>(
        &'a self,
        server: &'a ServerName,
        event: &'a Pdu,
    ) -> BoxFuture<'a, Result<String, PolicyRefusal>> {
        let as_refusal = |error: MatrixError| PolicyRefusal {
            status: error.status().as_u16(),
            errcode: error.errcode().to_string(),
            message: error.message().to_owned(),
        };
        Box::pin(async move { self.ask(server, event).await.map_err(as_refusal) })
    }
}
