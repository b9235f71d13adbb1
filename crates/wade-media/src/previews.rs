//! Previews of links (Client-Server API, "Content repository", `preview_url`).
//!
//! A user chooses the page, and the page chooses its redirects and its image. All three are fetched
//! through one [`WebClient`], which checks the address of every connection that it opens.

mod fetch;
mod page;
mod picture;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use http::StatusCode;
use quick_cache::sync::Cache;
use ruma::{OwnedUserId, UserId, api::error::ErrorCode, serde::JsonObject};
use serde_json::Value;
use tokio::{sync::Semaphore, task, time};
use wade_http::{MatrixError, Result};
use wade_limits::{
    RateLimiter,
    media::{PREVIEWS, PREVIEWS_AT_ONCE, PREVIEWS_AT_ONCE_PER_USER, PREVIEWS_CACHED},
};
use wade_net::{Url, WebClient};
use wade_tasks::Turns;

use self::{
    fetch::{Fetched, Kind, fetch, web_url},
    page::Page,
    picture::Picture,
};
use crate::{Labels, Media, MediaUri};

/// Everybody in a room asks for a link's preview when they read it, and the site sees one visit.
const LIFETIME: Duration = Duration::from_hours(1);
const LIFETIME_OF_FAILURE: Duration = Duration::from_mins(1);

/// Cheap to clone.
#[derive(Clone)]
pub struct Previews(Arc<Shared>);

struct Shared {
    media: Media,
    web: WebClient,
    cache: Cache<Url, Made>,
    /// Who has been given which link's preview. Only they may have it at once and for nothing, since
    /// anybody else would learn that somebody has read the link.
    given: Cache<(OwnedUserId, Url), Instant>,
    visits: RateLimiter<OwnedUserId>,
    by_user: Turns<OwnedUserId>,
    /// One caller makes a missing preview while the others wait for it.
    by_url: Turns<Url>,
    in_all: Semaphore,
}

#[derive(Clone)]
struct Made {
    /// `None` for a link that could not be previewed.
    preview: Option<JsonObject>,
    took: Duration,
    expiry: Instant,
}

impl Previews {
    pub fn new(media: Media, web: WebClient) -> Self {
        Self(Arc::new(Shared {
            cache: Cache::new(PREVIEWS_CACHED),
            given: Cache::new(PREVIEWS_CACHED),
            visits: RateLimiter::new(PREVIEWS, media.settings().rate_limits),
            by_user: Turns::new(PREVIEWS_AT_ONCE_PER_USER),
            by_url: Turns::new(1),
            in_all: Semaphore::new(PREVIEWS_AT_ONCE),
            media,
            web,
        }))
    }

    /// The Open Graph properties of `link`, with its image in the media cache.
    pub async fn get(&self, link: &str, user: &UserId) -> Result<JsonObject> {
        let url = web_url(None, link).map_err(MatrixError::invalid_param)?;
        let key = (user.to_owned(), url.clone());
        let Made { preview, expiry, .. } = match self
            .cached(&url)
            .await?
            .filter(|made| self.0.given.get(&key) == Some(made.expiry))
        {
            Some(made) => made,
            None => self.make_once(url, user.to_owned()).await?,
        };
        self.0.given.insert(key, expiry);
        // The reason would tell the user what a name resolves to, and which ports are open there.
        let why = "That link cannot be previewed";
        preview.ok_or_else(|| MatrixError::new(StatusCode::BAD_GATEWAY, ErrorCode::Unknown, why))
    }

    /// `None` too if the media cache has dropped its image.
    async fn cached(&self, url: &Url) -> Result<Option<Made>> {
        let made = self.0.cache.get(url).filter(|made| Instant::now() < made.expiry);
        let image = made.as_ref().and_then(|it| it.preview.as_ref()?.get("og:image")?.as_str());
        Ok(match image.and_then(MediaUri::parse) {
            Some(image) if !self.0.media.may_exist(&image).await? => None,
            _ => made,
        })
    }

    /// It takes as long whether or not the site has to be visited.
    async fn make_once(&self, url: Url, user: OwnedUserId) -> Result<Made> {
        self.0.visits.admit(&user)?;
        // In this order, nobody waits for a link behind a user who has no turn left.
        let (_users_turn, began) = (self.0.by_user.take(user.clone()).await, Instant::now());
        let links_turn = self.0.by_url.take(url.clone()).await;
        if let Some(made) = self.cached(&url).await? {
            drop(links_turn);
            time::sleep(made.took.saturating_sub(began.elapsed())).await;
            return Ok(made);
        }
        let _turn = self.0.in_all.acquire().await.map_err(MatrixError::internal)?;
        let began = Instant::now();
        let preview = self.make(url.clone(), &user).await?;
        let lifetime = if preview.is_some() { LIFETIME } else { LIFETIME_OF_FAILURE };
        let made = Made { preview, took: began.elapsed(), expiry: Instant::now() + lifetime };
        self.0.cache.insert(url, made.clone());
        Ok(made)
    }

    async fn make(&self, url: Url, user: &OwnedUserId) -> Result<Option<JsonObject>> {
        let Some(fetched) = fetch(&self.0.web, url).await else { return Ok(None) };
        let (mut preview, image) = match fetched.kind {
            Kind::Page { charset } => {
                let reading =
                    task::spawn_blocking(move || Page::read(&fetched.body.bytes, charset));
                let Page { properties, image, base } =
                    reading.await.map_err(MatrixError::internal)?;
                let base = base.and_then(|it| web_url(Some(&fetched.url), &it).ok());
                let base = base.unwrap_or(fetched.url);
                let image = match image.and_then(|link| web_url(Some(&base), &link).ok()) {
                    Some(url) => fetch(&self.0.web, url).await,
                    None => None,
                };
                (properties, image)
            }
            Kind::Image => (JsonObject::new(), Some(fetched)),
            Kind::Other => (JsonObject::new(), None),
        };
        if let Some(Fetched { body, .. }) = image.filter(|image| image.body.is_whole)
            && let Some(picture) = Picture::recognize(body.bytes).await
        {
            preview.extend(self.keep(picture, user).await?);
        }
        Ok(Some(preview))
    }

    /// Puts `picture` in the media cache, and returns the properties that describe it.
    async fn keep(&self, picture: Picture, user: &OwnedUserId) -> Result<JsonObject> {
        let (media, size) = (&self.0.media.0, picture.bytes.len());
        if media.folder.check_size(size as u64).is_err() || !media.cache.can_hold(size as u64) {
            return Ok(JsonObject::new());
        }
        media.fetcher.fetched_bytes.spend(user, size)?;
        let (uri, mut bytes) = (MediaUri::random(media.server_name.clone()), Some(picture.bytes));
        let draft = media.folder.receive(&mut bytes, Labels::new(Some(picture.content_type), None));
        media.cache.get_or_add(uri.original(), draft).await?;
        let properties: [(_, Value); _] = [
            ("og:image", uri.to_mxc().as_str().into()),
            ("og:image:type", picture.content_type.into()),
            ("og:image:width", picture.width.into()),
            ("og:image:height", picture.height.into()),
            ("matrix:image:size", size.into()),
        ];
        Ok(properties.into_iter().map(|(name, value)| (name.to_owned(), value)).collect())
    }
}
