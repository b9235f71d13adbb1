//! Every endpoint of the admin API, by module.
//!
//! Where Synapse has an endpoint for the purpose, ours has its path and shape, so that existing
//! tools work. The others are under `/_wade/admin`.

use http::Method;
use wade_http::Routes;

use crate::{server, services::Services, status};

type Api = Routes<Services>;

pub(crate) fn all(services: Services) -> Api {
    let modules = [server, status];
    modules.into_iter().fold(Routes::new(services), |routes, module| module(routes))
}

fn server(routes: Api) -> Api {
    routes.serve_raw(Method::GET, "/_synapse/admin/v1/server_version", server::version)
}

fn status(routes: Api) -> Api {
    routes
        .serve_raw(Method::GET, "/_wade/admin/v1/status", status::status)
        .serve_raw(Method::GET, "/_wade/admin/v1/disk", status::disk::disk)
        .serve_raw(Method::GET, "/_wade/status", status::page::file)
        .serve_raw(Method::GET, "/_wade/status/{file}", status::page::file)
}
