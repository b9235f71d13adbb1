//! Receiving transactions. EDUs are acknowledged and ignored.

use http::StatusCode;
use serde_json::{Map, json};

use super::{Api, Refusal, Reply, Visit};
use crate::standins::{intake::Pdus, replica::Admission};

const MAX_PDUS: usize = 50;

impl Api {
    pub(super) async fn send(&self, visit: &Visit, Pdus { pdus }: Pdus) -> Result<Reply, Refusal> {
        if pdus.len() > MAX_PDUS {
            let why = format!("{} sent {} events at once", visit.parties.from, pdus.len());
            self.counter.complain(|tally| &mut tally.invalid, why.clone());
            return Err(Refusal::new(StatusCode::BAD_REQUEST, "M_TOO_LARGE", why));
        }

        let (mut verdicts, mut delivered) = (Map::new(), Vec::new());
        for pdu in pdus {
            let (id, error) = match self.intake.verify(&pdu, &visit.parties.to).await {
                Err((id, why)) => (id, Some(why)),
                Ok(event) => {
                    let id = event.id;
                    delivered.push(id);
                    self.intake.owe_if_real(&event, &visit.parties);
                    match self.intake.admit(event, &visit.parties) {
                        Admission::Held(_) | Admission::Waiting(_) => (Some(id), None),
                        Admission::Rejected(why) => (Some(id), Some(why)),
                        Admission::NoRoomToWait => {
                            let why = "too many events are waiting for their parents";
                            let status = StatusCode::TOO_MANY_REQUESTS;
                            return Err(Refusal::new(status, "M_LIMIT_EXCEEDED", why));
                        }
                    }
                }
            };
            let verdict = error.map_or_else(|| json!({}), |error| json!({ "error": error }));
            verdicts.extend(id.map(|id| (id.as_str().to_owned(), verdict)));
        }
        if !self.intake.stand_ins.contains(&visit.parties.from) {
            self.intake.record_delivery(&visit.parties.to, &delivered);
            self.intake.watch(delivered, &visit.parties);
        }
        Ok(json!({ "pdus": verdicts }).into())
    }
}
