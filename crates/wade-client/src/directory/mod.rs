//! Finding a room from outside: its summary, and the public directory.

mod published;
mod summary;

use wade_http::Routes;

use crate::services::Services;

pub(crate) fn routes(routes: Routes<Services>) -> Routes<Services> {
    summary::routes(published::routes(routes))
}
