//! Passing each incoming EDU to the feature that it is for.

use std::{collections::HashMap, sync::Arc};

use futures_util::{FutureExt, future::BoxFuture};
use http::StatusCode;
use parking_lot::RwLock;
use ruma::{OwnedServerName, ServerName};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use wade_http::{MatrixError, Result};

type Handler =
    Arc<dyn Fn(OwnedServerName, &RawValue) -> Result<BoxFuture<'static, Result<()>>> + Send + Sync>;

/// Cheap to clone. Features register while the server is put together, before it listens.
#[derive(Clone, Default)]
pub struct EduHandlers(Arc<RwLock<HashMap<&'static str, Handler>>>);

impl EduHandlers {
    /// Has `handler` called with the origin and content of each EDU of `edu_type`.
    ///
    /// It must check that the origin speaks for the users whom the content names, return only once
    /// anything durable is on disk, and bear being given the same EDU again. If it fails with
    /// status 429 or 5xx, so does the transaction, and the origin repeats it. Any other failure
    /// means that the EDU is invalid.
    ///
    /// An EDU may be as large as a transaction, so `C` must take memory of about its text's size.
    pub fn register<C, F>(
        &self,
        edu_type: &'static str,
        handler: impl Fn(OwnedServerName, C) -> F + Send + Sync + 'static,
    ) where
        C: DeserializeOwned,
        F: Future<Output = Result<()>> + Send + 'static,
    {
        self.register_raw(edu_type, move |origin, content| {
            let content = serde_json::from_str(content.get()).map_err(MatrixError::bad_json)?;
            Ok(handler(origin, content))
        });
    }

    /// The same for a `handler` that reads the text itself.
    pub fn register_raw<F>(
        &self,
        edu_type: &'static str,
        handler: impl Fn(OwnedServerName, &RawValue) -> Result<F> + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let handler = move |origin, content: &RawValue| Ok(handler(origin, content)?.boxed());
        let earlier = self.0.write().insert(edu_type, Arc::new(handler));
        assert!(earlier.is_none(), "there are two handlers for {edu_type}");
    }

    /// Handles a transaction's EDUs in order. An invalid one is passed over, since the protocol has
    /// no way to refuse it alone, and refusing the transaction would block all that comes after.
    ///
    /// An EDU that is over a limit fails the transaction, and its sender's later ones wait with it.
    /// Other senders' are still handled, so that they wait for nobody.
    pub async fn dispatch(&self, origin: &ServerName, edus: Vec<Box<RawValue>>) -> Result<()> {
        let (mut refused, mut outcome) = (Vec::new(), Ok(()));
        for edu in edus {
            if !refused.is_empty() && refused.contains(&sender(&edu)) {
                continue;
            }
            match self.handle(origin, &edu).await {
                Err(error) if error.status().is_server_error() => return Err(error),
                Err(error) if error.status() == StatusCode::TOO_MANY_REQUESTS => {
                    refused.push(sender(&edu));
                    outcome = outcome.and(Err(error));
                }
                Err(error) => tracing::debug!(%origin, %error, "an EDU is invalid"),
                Ok(()) => {}
            }
        }
        outcome
    }

    async fn handle(&self, origin: &ServerName, edu: &RawValue) -> Result<()> {
        #[derive(Deserialize)]
        struct Envelope<'e> {
            edu_type: String,
            #[serde(borrow)]
            content: &'e RawValue,
        }
        let Envelope { edu_type, content } =
            serde_json::from_str(edu.get()).map_err(MatrixError::bad_json)?;
        let handler = self.0.read().get(edu_type.as_str()).cloned();
        let handler = handler.ok_or_else(|| MatrixError::invalid_param("Its type is unknown"))?;
        handler(origin.to_owned(), content)?.await
    }
}

fn sender(edu: &RawValue) -> Option<String> {
    #[derive(Deserialize)]
    struct Envelope {
        content: Content,
    }
    #[derive(Deserialize)]
    struct Content {
        sender: String,
    }
    serde_json::from_str(edu.get()).ok().map(|Envelope { content }| content.sender)
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use ruma::server_name;
    use serde_json::{json, value::to_raw_value};
    use wade_limits::sizes;

    use super::*;

    #[tokio::test]
    async fn an_invalid_edu_is_passed_over_and_our_own_failure_fails_the_transaction() {
        let (handlers, taken) = (EduHandlers::default(), Arc::new(Mutex::new(Vec::new())));
        let record = taken.clone();
        handlers.register("number", move |_, number: u32| {
            record.lock().push(number);
            async move { if number == 0 { Err(wade_store::Error::Full.into()) } else { Ok(()) } }
        });
        let edus = [("number", json!(1)), ("number", json!("two")), ("other", json!(3))];
        let edus = edus.into_iter().chain([4, 0, 5].map(|number| ("number", json!(number))));
        let edus = edus
            .map(|(kind, it)| to_raw_value(&json!({ "edu_type": kind, "content": it })).unwrap());
        assert!(handlers.dispatch(server_name!("a.test"), edus.collect()).await.is_err());
        assert_eq!(*taken.lock(), [1, 4, 0]);
    }

    #[tokio::test]
    async fn an_edu_that_is_too_large_is_either_taken_or_refused() {
        let (handlers, is_taken) = (EduHandlers::default(), Arc::new(Mutex::new(false)));
        let record = is_taken.clone();
        handlers.register("m.receipt", move |_, _: String| {
            *record.lock() = true;
            async { Ok(()) }
        });
        let edu = json!({ "edu_type": "m.receipt", "content": "x".repeat(5 * sizes::EDU) });
        let edus = vec![to_raw_value(&edu).unwrap()];
        let is_refused = handlers.dispatch(server_name!("a.test"), edus).await.is_err();
        assert!(
            is_refused || *is_taken.lock(),
            "a large EDU of receipts is acknowledged and dropped"
        );
    }
}
