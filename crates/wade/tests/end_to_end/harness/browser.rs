//! As much of a browser as the server's own pages need.

use bytes::Bytes;
use http::{Request, Response, request::Builder};
use wade_net::{Limits, Url, WebClient};

use super::escape;

#[derive(Clone, Default)]
pub(crate) struct Browser {
    pub cookie: String,
}

impl Browser {
    pub(crate) async fn get(&mut self, url: &str) -> Page {
        self.send(Request::get(url), String::new()).await
    }

    pub(crate) async fn post(&mut self, url: &str, form: &[(&str, &str)]) -> Page {
        let pairs = form.iter().map(|(name, value)| format!("{name}={}", escape(value)));
        self.send(Request::post(url), Vec::from_iter(pairs).join("&")).await
    }

    pub(crate) async fn send(&mut self, request: Builder, body: String) -> Page {
        let web = WebClient::new(&wade_net::Settings::default().allowing_any_address()).unwrap();
        let request = request.header("cookie", format!("theme=dark; {}", self.cookie));
        let answer =
            web.send(request.body(Bytes::from(body)).unwrap(), Limits::up_to(1 << 20)).await;
        let page = Page(answer.unwrap());
        if let Some(cookie) = page.header("set-cookie") {
            self.cookie = cookie.split(';').next().unwrap().to_owned();
        }
        page
    }

    /// Follows one redirect.
    pub(crate) async fn follow(&mut self, url: &str) -> Page {
        let next = self.get(url).await.location();
        self.get(&next).await
    }
}

#[derive(Debug)]
pub(crate) struct Page(pub Response<Bytes>);

impl Page {
    pub(crate) fn header(&self, name: &str) -> Option<&str> {
        Some(self.0.headers().get(name)?.to_str().unwrap())
    }

    pub(crate) fn text(&self) -> &str {
        str::from_utf8(self.0.body()).unwrap()
    }

    #[track_caller]
    pub(crate) fn json(&self) -> serde_json::Value {
        serde_json::from_str(self.text()).unwrap()
    }

    /// The value of the first field of that name in any form.
    #[track_caller]
    pub(crate) fn field(&self, name: &str) -> String {
        let rest = self.text().split(&format!("name=\"{name}\" value=\"")).nth(1);
        rest.unwrap_or_else(|| panic!("no {name} in {}", self.text()))
            .split('"')
            .next()
            .unwrap()
            .to_owned()
    }

    #[track_caller]
    pub(crate) fn location(&self) -> String {
        assert_eq!(self.0.status(), 302, "{}", self.text());
        self.header("location").unwrap().to_owned()
    }

    #[track_caller]
    pub(crate) fn links(&self) -> Vec<String> {
        assert_eq!(self.0.status(), 200, "{}", self.text());
        let rests = self.text().split("<a href=\"").skip(1);
        rests.map(|rest| rest.split('"').next().unwrap().replace("&amp;", "&")).collect()
    }

    #[track_caller]
    pub(crate) fn refused(&self, status: u16, words: &str) {
        assert!(self.0.status() == status && self.text().contains(words), "{self:?}");
        assert!(!self.text().contains("loginToken"));
    }
}

#[track_caller]
pub(crate) fn parameter(url: &str, name: &str) -> String {
    let url = Url::parse(url).unwrap();
    url.query_pairs().find(|(its, _)| its == name).unwrap().1.into_owned()
}
