//! Following a link to what it leads to.

use encoding_rs::Encoding;
use http::{HeaderMap, header};
use tokio::time;
use wade_limits::media::{
    PREVIEW_IMAGE_BYTES, PREVIEW_PAGE_BYTES, PREVIEW_REDIRECTS, PREVIEW_TEXT_BYTES, PREVIEW_TIMEOUT,
};
use wade_net::{BodyStart, Error, Url, WebClient};

use super::page::charset_in;

pub(super) struct Fetched {
    /// Where the redirects ended.
    pub url: Url,
    pub kind: Kind,
    pub body: BodyStart,
}

/// What an answer says that it is.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Page { charset: Option<&'static Encoding> },
    Image,
    Other,
}

impl Kind {
    fn of(headers: &HeaderMap) -> Self {
        let content_type = headers.get(header::CONTENT_TYPE).and_then(|it| it.to_str().ok());
        let content_type = content_type.unwrap_or_default().to_ascii_lowercase();
        match content_type.split(';').next().unwrap_or_default().trim() {
            "text/html" | "application/xhtml+xml" => {
                Self::Page { charset: charset_in(&content_type) }
            }
            essence if essence.starts_with("image/") => Self::Image,
            _ => Self::Other,
        }
    }

    fn max_bytes(self) -> u64 {
        match self {
            Self::Page { .. } => PREVIEW_PAGE_BYTES,
            Self::Image => PREVIEW_IMAGE_BYTES,
            Self::Other => 0,
        }
    }
}

/// `link` as a URL that may be fetched. It may be relative to `base`.
pub(super) fn web_url(base: Option<&Url>, link: &str) -> Result<Url, &'static str> {
    let mut url = Url::options().base_url(base).parse(link).or(Err("That is not a URL"))?;
    url.set_fragment(None);
    match url.scheme() {
        _ if url.as_str().len() > PREVIEW_TEXT_BYTES => Err("That URL is too long"),
        "http" | "https" => Ok(url),
        _ => Err("Only http and https URLs can be previewed"),
    }
}

/// The log names only the host, since the rest of a link is often private.
pub(super) async fn fetch(web: &WebClient, url: Url) -> Option<Fetched> {
    let host = url.host_str().unwrap_or_default().to_owned();
    let fetched = time::timeout(PREVIEW_TIMEOUT, follow_redirects(web, url)).await;
    let fetched = fetched.unwrap_or(Err(Error::TimedOut));
    fetched.inspect_err(|error| tracing::debug!(host, %error, "cannot preview a link")).ok()
}

async fn follow_redirects(web: &WebClient, mut url: Url) -> Result<Fetched, Error> {
    for _ in 0..=PREVIEW_REDIRECTS {
        let answer = web.get_start(&url, |headers| Kind::of(headers).max_bytes()).await?;
        let (head, body) = answer.into_parts();
        if head.status.is_success() {
            return Ok(Fetched { url, kind: Kind::of(&head.headers), body });
        }
        let location = head.headers.get(header::LOCATION).filter(|_| head.status.is_redirection());
        let location = location.ok_or_else(|| Error::bad_answer(head.status))?;
        url = web_url(Some(&url), &String::from_utf8_lossy(location.as_bytes()))
            .map_err(Error::bad_answer)?;
    }
    Err(Error::bad_answer("too many redirects"))
}
