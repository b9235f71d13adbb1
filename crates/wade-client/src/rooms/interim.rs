//! Answers from an [interim](wade_rooms::Status::is_interim) state say so in a header, since the body
//! of some has no place for a flag.

use axum::response::Response;
use http::HeaderValue;
use wade_http::{Coding, Reply, Result};
use wade_rooms::Room;

const HEADER: &str = "org.riverbendcommons.interim_state";

pub(crate) struct FromState<T> {
    answer: T,
    is_interim: bool,
}

impl<T> FromState<T> {
    /// Runs `read`, which answers from the current state of `room`.
    pub(super) async fn of(room: &Room, read: impl Future<Output = Result<T>>) -> Result<Self> {
        let is_interim = || room.watch().borrow().is_interim();
        let was_interim = is_interim();
        Ok(Self { answer: read.await?, is_interim: was_interim || is_interim() })
    }

    fn render_with(self, render: impl FnOnce(T) -> Result<Response>) -> Result<Response> {
        let mut response = render(self.answer)?;
        if self.is_interim {
            response.headers_mut().insert(HEADER, HeaderValue::from_static("true"));
        }
        Ok(response)
    }
}

impl<T: Reply> Reply for FromState<T> {
    fn render(self) -> Result<Response> {
        self.render_with(T::render)
    }

    fn render_compressed(self, coding: Coding) -> Result<Response> {
        self.render_with(|answer| answer.render_compressed(coding))
    }
}
