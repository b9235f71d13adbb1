//! The glue between axum and ruma that the client and federation APIs share.
//!
//! It owns the route table, the way a request becomes a typed value and a value becomes a
//! response, the charging of both to the caller's budget, and Matrix's error format. It never
//! knows what an endpoint does, nor how a caller proves who they are: each API supplies a [`Caller`].
//!
//! A handler takes the state it uses, its caller and its request. Its method and paths come from
//! the request's type:
//!
//! ```
//! use ruma::api::client::discovery::get_supported_versions::{Request, Response};
//! use wade_http::{Anyone, Result, Routes};
//!
//! async fn versions(_: (), _: Anyone, _: Request) -> Result<Response> {
//!     Ok(Response::new(vec!["v1.12".into()]))
//! }
//!
//! let router = Routes::new(()).serve(versions).into_router();
//! ```

mod admission;
mod caller;
mod connection;
mod cors;
mod error;
mod events;
mod fields;
mod incoming;
mod property_path;
mod reply;
mod routes;
mod served;
mod services;
mod stream;
mod unread_body;
mod unstoppable;

pub use self::{
    caller::{Anyone, Caller, Satisfies},
    connection::{Connection, Connections},
    cors::allow_browsers,
    error::{MatrixError, Result},
    events::EventStream,
    fields::{Fields, each_field},
    incoming::{Incoming, SLIDING_SYNC_PATH, is_read_only},
    property_path::split_property_path,
    reply::{Coding, Json, Reply, WithStatus},
    routes::{Route, Routes},
    served::Served,
    stream::{JsonStream, Progress},
    unread_body::UnreadBody,
};
