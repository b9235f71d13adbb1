//! The table of what an API serves.

use std::{net::Ipv4Addr, sync::Arc, time::Instant};

use axum::{
    Router,
    body::{Body, HttpBody},
    extract::{FromRef, Request},
    response::{IntoResponse, Response},
    routing::{MethodFilter, on},
};
use futures_util::future::{BoxFuture, Either};
use http::{Method, StatusCode};
use ruma::api::{IncomingRequest, error::ErrorCode, path_builder::PathBuilder};
use tracing::Instrument;
use wade_limits::Payer;
use wade_tasks::{Priority, promptly};

use crate::{
    Caller, Connection, Connections, Fields, Incoming, MatrixError, Reply, Result, Satisfies,
    Served, UnreadBody,
    admission::{Admitted, admit},
    incoming::is_read_only,
    unstoppable::Unstoppable,
};

/// One line of the table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub method: Method,
    /// With its arguments in braces, as in `/_matrix/client/v3/profile/{user_id}`.
    pub path: &'static str,
    /// A request with a longer body is refused.
    pub body_limit: usize,
}

/// Takes a request's head and its body, which has not been read yet.
type Endpoint =
    Arc<dyn Fn(Connection, Incoming, Body) -> BoxFuture<'static, Result<Response>> + Send + Sync>;

/// Takes a request whose body is declared to be over its route's limit. Nobody has been authenticated.
type Overflow<S> =
    fn(Arc<S>, Connection, Incoming, UnreadBody) -> BoxFuture<'static, Result<Response>>;

/// Builds a router whose handlers each take a part of the state `S`, through [`FromRef`].
pub struct Routes<S> {
    state: Arc<S>,
    body_limit: Option<usize>,
    is_prompt: bool,
    amend: Option<fn(&mut Fields)>,
    overflow: Option<Overflow<S>>,
    router: Router,
    table: Vec<Route>,
}

impl<S: Send + Sync + 'static> Routes<S> {
    pub fn new(state: S) -> Self {
        Self {
            state: Arc::new(state),
            body_limit: None,
            is_prompt: false,
            amend: None,
            overflow: None,
            router: Router::new(),
            table: Vec::new(),
        }
    }

    /// The routes that `add` adds take bodies of up to `limit` bytes. Any other route takes only
    /// as much as its [caller's limit](Caller::BODY_LIMIT), which is small.
    pub fn with_body_limit(self, limit: usize, add: impl FnOnce(Self) -> Self) -> Self {
        Self { body_limit: self.body_limit, ..add(Self { body_limit: Some(limit), ..self }) }
    }

    /// The routes that `add` adds are handled [promptly]. That is for the steps of a join.
    pub fn promptly(self, add: impl FnOnce(Self) -> Self) -> Self {
        Self { is_prompt: self.is_prompt, ..add(Self { is_prompt: true, ..self }) }
    }

    /// The routes that `add` adds leave to `overflow` the requests that are too long for them.
    pub fn with_overflow(self, overflow: Overflow<S>, add: impl FnOnce(Self) -> Self) -> Self {
        Self { overflow: self.overflow, ..add(Self { overflow: Some(overflow), ..self }) }
    }

    /// The routes that `add` adds have their bodies changed by `amend` before they are parsed. That
    /// is for what clients send and Synapse takes, and ruma's types do not.
    pub fn amending(self, amend: fn(&mut Fields), add: impl FnOnce(Self) -> Self) -> Self {
        Self { amend: self.amend, ..add(Self { amend: Some(amend), ..self }) }
    }

    /// Serves a ruma endpoint under every path it has had.
    pub fn serve<H, T, C, R, F, A>(self, handler: H) -> Self
    where
        H: Fn(T, C, R) -> F + Copy + Send + Sync + 'static,
        T: FromRef<S>,
        C: Caller<S> + Satisfies<R::Authentication>,
        R: IncomingRequest,
        F: Future<Output = Result<A>> + Send,
        A: Reply,
    {
        R::PATH_BUILDER.all_paths().fold(self, |routes, path| {
            routes.serve_raw(R::METHOD, path, move |state: T, caller: C, incoming: Incoming| {
                if_parsed(incoming.parse().map(|request| handler(state, caller, request)))
            })
        })
    }

    /// Like [`Self::serve`], for a handler that needs more of the request than ruma's type keeps.
    pub fn serve_with_raw<H, T, C, R, F, A>(self, handler: H) -> Self
    where
        H: Fn(T, C, R, Incoming) -> F + Copy + Send + Sync + 'static,
        T: FromRef<S>,
        C: Caller<S> + Satisfies<R::Authentication>,
        R: IncomingRequest,
        F: Future<Output = Result<A>> + Send,
        A: Reply,
    {
        R::PATH_BUILDER.all_paths().fold(self, |routes, path| {
            routes.serve_raw(R::METHOD, path, move |state: T, caller: C, incoming: Incoming| {
                if_parsed(incoming.parse().map(|parsed| handler(state, caller, parsed, incoming)))
            })
        })
    }

    /// Like [`Self::serve`], for a body that is not JSON and need not fit in memory. The parsed
    /// request lacks it, and no limit has been applied to it.
    pub fn serve_with_unread_body<H, T, C, R, F, A>(self, handler: H) -> Self
    where
        H: Fn(T, C, R, UnreadBody) -> F + Copy + Send + Sync + 'static,
        T: FromRef<S>,
        C: Caller<S> + Satisfies<R::Authentication>,
        R: IncomingRequest,
        F: Future<Output = Result<A>> + Send,
        A: Reply,
    {
        const { assert!(!C::NEEDS_BODY, "the caller must be known before the body is read") };
        R::PATH_BUILDER.all_paths().fold(self, |routes, path| {
            let leave_unread = |body| (Body::empty(), UnreadBody::new(body));
            routes.add(R::METHOD, path, leave_unread, move |state: T, caller: C, head, body| {
                if_parsed(head.parse().map(|request| handler(state, caller, request, body)))
            })
        })
    }

    /// Serves a path whose handler parses for itself: ruma does not know it, or it carries fields
    /// of our own.
    pub fn serve_raw<H, T, C, F, A>(self, method: Method, path: &'static str, handler: H) -> Self
    where
        H: Fn(T, C, Incoming) -> F + Copy + Send + Sync + 'static,
        T: FromRef<S>,
        C: Caller<S>,
        F: Future<Output = Result<A>> + Send,
        A: Reply,
    {
        let read_whole = |body| (body, ());
        self.add(method, path, read_whole, move |state, caller, request, ()| {
            handler(state, caller, request)
        })
    }

    /// `split` divides a body into what is read before the handler runs, and what is left to it.
    fn add<H, T, C, U, F, A>(
        mut self,
        method: Method,
        path: &'static str,
        split: fn(Body) -> (Body, U),
        handler: H,
    ) -> Self
    where
        H: Fn(T, C, Incoming, U) -> F + Copy + Send + Sync + 'static,
        T: FromRef<S>,
        C: Caller<S>,
        U: Send + 'static,
        F: Future<Output = Result<A>> + Send,
        A: Reply,
    {
        let (state, is_safe) = (Arc::clone(&self.state), is_read_only(&method, path));
        let (body_limit, amend) = (self.body_limit.unwrap_or(C::BODY_LIMIT), self.amend);
        let overflow = self.overflow;
        let endpoint: Endpoint = Arc::new(move |connection, head, body| {
            if let Some(overflow) = overflow
                && body.size_hint().exact() > Some(body_limit as u64)
            {
                let handling = overflow(state.clone(), connection, head, UnreadBody::new(body));
                return Box::pin(run(handling, is_safe));
            }
            let (state, (body, unread)) = (Arc::clone(&state), split(body));
            let paying = connection.clone();
            // In a box of its own, so that a long poll does not keep the space for it.
            let admission = Box::pin(async move {
                let Admitted { caller, request, payer, claim } =
                    admit::<S, C>(&state, &connection, head, body, body_limit).await?;
                let request = amend.into_iter().try_fold(request, Incoming::amended)?;
                let handling: Handling = Box::pin(async move {
                    let (_claim, coding) = (claim, request.best_coding());
                    // A change has been made by then, and may itself have ended the session.
                    let recheck = is_safe.then(|| caller.recheck(&request, &state));
                    let answer = {
                        let answer = handler(T::from_ref(&state), caller, request, unread).await?;
                        match coding {
                            Some(coding) => answer.render_compressed(coding)?,
                            None => answer.render()?,
                        }
                    };
                    if let Some(recheck) = recheck {
                        recheck.await?;
                    }
                    Ok(answer)
                });
                Ok((handling, payer))
            });
            Box::pin(run_if_admitted(admission, paying, is_safe))
        });
        let endpoint = if self.is_prompt { on_the_prompt_thread(endpoint) } else { endpoint };
        let route = Route { method, path, body_limit };
        self.router = mount(self.router, &route, &endpoint);
        self.table.push(route);
        self
    }

    pub fn table(&self) -> &[Route] {
        &self.table
    }

    /// The finished router, which answers `M_UNRECOGNIZED` to whatever is not in the table.
    pub fn into_router(self) -> Router {
        let nothing = Router::new().fallback(async || unrecognized(StatusCode::NOT_FOUND));
        self.into_router_before(nothing)
    }

    /// The finished router, which leaves the paths that are not in the table to `rest`.
    pub fn into_router_before(self, rest: Router) -> Router {
        self.table
            .iter()
            .for_each(|Route { method, path, .. }| tracing::trace!("serving {method} {path}"));
        self.router
            .method_not_allowed_fallback(async || unrecognized(StatusCode::METHOD_NOT_ALLOWED))
            .fallback_service(rest)
    }
}

/// An `async` block would have space for the handler twice: before it is awaited, and while it is.
fn if_parsed<A>(
    handling: Result<impl Future<Output = Result<A>>>,
) -> impl Future<Output = Result<A>> {
    handling.map_or_else(|error| Either::Right(async { Err(error) }), Either::Left)
}

fn on_the_prompt_thread(endpoint: Endpoint) -> Endpoint {
    Arc::new(move |connection, head, body| Box::pin(promptly(endpoint(connection, head, body))))
}

fn unrecognized(status: StatusCode) -> MatrixError {
    MatrixError::new(status, ErrorCode::Unrecognized, "Unrecognized request")
}

fn mount(router: Router, route: &Route, endpoint: &Endpoint) -> Router {
    let filter = MethodFilter::try_from(route.method.clone()).expect("Matrix uses common methods");
    let (path, endpoint) = (route.path, Arc::clone(endpoint));
    let priority =
        if path.starts_with("/_matrix/client/") { Priority::User } else { Priority::Common };
    let handler = move |request: Request| async move {
        let (method, started) = (request.method().clone(), Instant::now());
        let arity = path.matches('{').count();
        let span = tracing::info_span!("request", %method, route = path);
        let mut response =
            priority.run(dispatch(endpoint, request, arity)).instrument(span).await.into_response();
        let served = Served { method, path, status: response.status(), took: started.elapsed() };
        served.report();
        response.extensions_mut().insert(served);
        response
    };
    spellings(path).fold(router, |router, path| router.route(&path, on(filter, handler.clone())))
}

async fn dispatch(endpoint: Endpoint, request: Request, arity: usize) -> Result<Response> {
    let (mut head, body) = request.into_parts();
    // A request that came through no listener, as in a test, has budgets of its own.
    let unlisted = || Connections::new(Vec::new()).open(Ipv4Addr::UNSPECIFIED.into());
    let connection = head.extensions.remove().unwrap_or_else(unlisted);
    let ip = connection.origin_of(&head.headers);
    endpoint(connection, Incoming::from_head(head, arity, ip).await?, body).await
}

type Handling = BoxFuture<'static, Result<Response>>;

async fn run_if_admitted(
    admission: BoxFuture<'static, Result<(Handling, Payer)>>,
    connection: Connection,
    is_safe: bool,
) -> Result<Response> {
    let (handling, payer) = admission.await?;
    Ok(connection.charge_answer(payer, run(handling, is_safe).await?))
}

/// This future is dropped when the caller hangs up. That must not leave a change half made, so a
/// handler that may change something goes on.
async fn run(handling: Handling, is_safe: bool) -> Result<Response> {
    if is_safe {
        return handling.await;
    }
    Unstoppable::new(handling).await.map_err(|_| MatrixError::internal("a handler has panicked"))?
}

/// The patterns that match `path`. An empty state key may be left out, with or without its slash.
fn spellings(path: &str) -> impl Iterator<Item = String> {
    let stem = path.strip_suffix("/{state_key}");
    let stems = stem.into_iter().flat_map(|stem| [stem.to_owned(), format!("{stem}/")]);
    stems.chain([path.to_owned()]).map(|path| with_numbered_arguments(&path))
}

/// Two endpoints on one path may name its arguments differently, which the router would refuse.
fn with_numbered_arguments(path: &str) -> String {
    let segments = path.split('/').enumerate().map(|(position, segment)| {
        if segment.starts_with('{') { format!("{{{position}}}") } else { segment.to_owned() }
    });
    segments.collect::<Vec<_>>().join("/")
}
