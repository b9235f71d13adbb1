//! A request's body that its handler reads as it arrives.

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use ruma::api::error::ErrorCode;

use crate::{MatrixError, Result, admission::discard};

/// The bytes exactly as they are sent, whatever their content type. Whoever reads them must bound
/// their size and the time that they take.
pub struct UnreadBody(Option<Body>);

impl UnreadBody {
    pub(crate) fn new(body: Body) -> Self {
        Self(Some(body))
    }

    /// The length that the caller has announced, if any.
    pub fn declared_length(&self) -> Option<u64> {
        self.0.as_ref()?.size_hint().exact()
    }

    /// `None` at the body's end.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>> {
        let Some(body) = &mut self.0 else { return Ok(None) };
        let Some(frame) = body.frame().await else {
            self.0 = None;
            return Ok(None);
        };
        let frame = frame.map_err(|error| MatrixError::bad_request(ErrorCode::Unknown, error))?;
        Ok(Some(frame.into_data().unwrap_or_default()))
    }
}

impl Drop for UnreadBody {
    fn drop(&mut self) {
        if let (Some(mut body), Ok(runtime)) =
            (self.0.take(), tokio::runtime::Handle::try_current())
        {
            runtime.spawn(async move { discard(&mut body).await });
        }
    }
}
