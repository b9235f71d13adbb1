//! End-to-end encryption: the handlers for what [`wade_encryption`] does.

mod backups;
mod cross_signing;
mod keys;

use wade_http::Routes;

use crate::services::Services;

pub(crate) fn routes(routes: Routes<Services>) -> Routes<Services> {
    let areas = [backups::routes, cross_signing::routes, keys::routes];
    areas.into_iter().fold(routes, |routes, area| area(routes))
}
