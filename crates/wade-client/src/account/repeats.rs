//! Answering a form that is sent twice as it was answered the first time. It has spent its ticket or
//! link, so the repeat would otherwise report a failure of what has succeeded.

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
    answers: Arc<Expiring<Page>>,
}

impl Default for Repeats {
    fn default() -> Self {
        Self { turns: Turns::new(1).into(), answers: Expiring::new(LIFETIME).into() }
    }
}

impl Repeats {
    /// As [`Page::or_refusal`], unless the same form has had a [last page](Page::ending_the_visit),
    /// or one that carries its ticket on.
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
        if let Some(page) = self.answers.update(&form, |it| it.clone()) {
            return Ok(page);
        }
        let page = Page::or_refusal(page).await?;
        if page.is_the_last {
            self.answers.insert(form, page.clone());
        } else if ticketed.is_some_and(|it| page.has_field_with(&it.ticket)) {
            // Whoever goes back and reloads must not be given the ticket.
            let content = html! { a href="" { "Log in to go on" } };
            // A form with no field but its ticket only opens the page, after single sign-on.
            let has_acted = request.body().contains(&b'&');
            let title = if has_acted { "That has been done" } else { "This page has expired" };
            self.answers.insert(form, Page::new(title, content));
        }
        Ok(page)
    }
}
