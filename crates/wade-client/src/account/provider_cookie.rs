//! The cookie that ties a provider's answer to the browser that asked for it.

use http::{HeaderMap, header};
use wade_http::Result;
use wade_sso::{Begun, Purpose, SingleSignOn};

use super::page::Page;

/// Browsers take a cookie that begins with `__Host-` only from this very host, so a site on a
/// neighbouring name cannot plant its own login. It needs TLS.
fn name_and_attributes(sso: &SingleSignOn) -> (&'static str, &'static str) {
    match sso.public_url().starts_with("https://") {
        true => ("__Host-wade_sso", "Path=/; Max-Age=900; HttpOnly; SameSite=Lax; Secure"),
        false => ("wade_sso", "Path=/; Max-Age=900; HttpOnly; SameSite=Lax"),
    }
}

/// The value for a `Set-Cookie` header.
pub(super) fn set(sso: &SingleSignOn, value: &str) -> String {
    let (name, attributes) = name_and_attributes(sso);
    format!("{name}={value}; {attributes}")
}

pub(super) fn get<'h>(sso: &SingleSignOn, headers: &'h HeaderMap) -> Option<&'h str> {
    let (name, _) = name_and_attributes(sso);
    // Other cookies of the same site may hold any bytes.
    let lists = headers.get_all(header::COOKIE).into_iter();
    let mut cookies = lists.flat_map(|list| list.as_bytes().split(|&byte| byte == b';'));
    cookies.find_map(|cookie| {
        str::from_utf8(cookie).ok()?.trim().strip_prefix(name)?.strip_prefix('=')
    })
}

pub(super) async fn send_to(sso: &SingleSignOn, provider: &str, purpose: Purpose) -> Result<Page> {
    let Begun { url, cookie } = sso.begin(provider, purpose).await?;
    Ok(Page::redirect(url).with_cookie(set(sso, &cookie)))
}
