//! Answering a form that is sent twice. If it has spent its ticket or link, the repeat would report a
//! failure of what has succeeded. If it has not, the repeat would give the ticket to whoever reloads the page.

use std::{sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use maud::html;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use wade_accounts::Expiring;
use wade_http::{Incoming, Result};
use wade_tasks::Turns;

use super::Page;

const LIFETIME: Duration = Duration::from_mins(10);

/// Forms are known by a digest of their URL and fields. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Repeats {
    turns: Arc<Turns<String>>,
    last_pages: Arc<Expiring<Page>>,
    /// The forms whose answer has carried their ticket on.
    continued: Arc<Expiring<()>>,
}

impl Default for Repeats {
    fn default() -> Self {
        Self {
            turns: Turns::new(1).into(),
            last_pages: Expiring::new(LIFETIME).into(),
            continued: Expiring::new(LIFETIME).into(),
        }
    }
}

impl Repeats {
    /// As [`Page::or_refusal`], unless the same form has had a [last page](Page::ending_the_visit).
    /// Any other form acts each time, since what it did may have been undone meanwhile.
    pub(crate) async fn answer(
        &self,
        request: &Incoming,
        page: impl Future<Output = Result<Page>>,
    ) -> Result<Page> {
        #[derive(Deserialize)]
        struct Ticketed {
            ticket: String,
        }
        let (ticketed, request) = (request.form::<Ticketed>().ok(), request.http());
        if request.method().is_safe() {
            return Page::or_refusal(page).await;
        }
        let digest =
            Sha256::new_with_prefix(format!("{} ", request.uri())).chain_update(request.body());
        let form = BASE64_STANDARD.encode(digest.finalize());
        let _turn = self.turns.take(form.clone()).await;
        if let Some(page) = self.last_pages.update(&form, |it| it.clone()) {
            return Ok(page);
        }
        let page = Page::or_refusal(page).await?;
        if page.is_the_last {
            self.last_pages.insert(form, page.clone());
        } else if ticketed.is_some_and(|it| page.has_field_with(&it.ticket))
            && !self.continued.insert(form, ())
        {
            // Whoever goes back and reloads must not be given the ticket.
            let content = html! { a href="" { "Log in to go on" } };
            // A form with no field but its ticket only opens the page, after single sign-on.
            let has_acted = request.body().contains(&b'&');
            let title = if has_acted { "That has been done" } else { "This page has expired" };
            return Ok(Page::new(title, content));
        }
        Ok(page)
    }
}
