//! What an HTML page says about itself.
//!
//! The page is only split into tokens. No tree is built, so nesting costs neither time nor memory.

use std::{collections::HashMap, convert::Infallible};

use encoding_rs::{Encoding, UTF_8};
use html5gum::{
    Span, Tokenizer,
    emitters::callback::{CallbackEmitter, CallbackEvent},
};
use ruma::serde::JsonObject;
use wade_limits::media::PREVIEW_TEXT_BYTES;

/// The `<title>` element, among the names of `<meta>` elements.
const TITLE: &str = "<title>";

/// Each property of a preview, and where a page may state it. The first that it has counts.
const PROPERTIES: &[(&str, &[&str])] = &[
    ("og:title", &["og:title", "twitter:title", TITLE]),
    ("og:description", &["og:description", "twitter:description", "description"]),
    ("og:site_name", &["og:site_name"]),
    ("og:type", &["og:type"]),
    ("og:url", &["og:url"]),
];
const IMAGE: &[&str] = &["og:image", "og:image:url", "twitter:image"];

pub(super) struct Page {
    pub properties: JsonObject,
    /// The link to its image, which may be relative.
    pub image: Option<String>,
    /// What its links are relative to, if not its own address. This may be relative too.
    pub base: Option<String>,
}

impl Page {
    /// `charset` is the one in the answer's header, which overrides the page's own.
    pub(super) fn read(html: &[u8], charset: Option<&'static Encoding>) -> Self {
        let mut found = Found::scan(html, charset.unwrap_or(UTF_8));
        if let (None, Some(own)) = (charset, found.charset.filter(|own| *own != UTF_8)) {
            found = Found::scan(html, own);
        }
        let first = |names: &[&str]| names.iter().find_map(|name| found.texts.get(name)).cloned();
        let property =
            |(name, sources): &(&str, &[&str])| Some((name.to_string(), first(sources)?.into()));
        let mut properties = JsonObject::from_iter(PROPERTIES.iter().filter_map(property));
        // A client may make a link of it, and would then run `javascript:`.
        let is_web = |link: &str| ["https://", "http://"].iter().any(|it| link.starts_with(it));
        properties.retain(|name, value| name != "og:url" || value.as_str().is_some_and(is_web));
        Self { properties, image: first(IMAGE), base: found.base }
    }
}

/// The character set that a content type names.
pub(super) fn charset_in(content_type: &str) -> Option<&'static Encoding> {
    let content_type = content_type.to_ascii_lowercase();
    let mut rests = content_type.split("charset").skip(1);
    let label = rests.find_map(|rest| rest.trim_start().strip_prefix('='))?.split(';').next()?;
    Encoding::for_label(label.trim_matches(['"', '\'', ' ']).as_bytes())
}

#[derive(Default)]
struct Found {
    texts: HashMap<&'static str, String>,
    charset: Option<&'static Encoding>,
    base: Option<String>,
    /// The tag and the attribute that are being read.
    tag: Vec<u8>,
    attribute: Vec<u8>,
    /// The attributes of the `<meta>` that is being read.
    names: Vec<String>,
    content: String,
}

impl Found {
    fn scan(html: &[u8], charset: &'static Encoding) -> Self {
        let (html, mut found) = (charset.decode(html).0, Self::default());
        let mut emitter = CallbackEmitter::new(|event: CallbackEvent<'_>, _: Span<()>| {
            found.take(event);
            None::<Infallible>
        });
        // So that what looks like a tag inside a script is not taken for one.
        emitter.naively_switch_states(true);
        Tokenizer::new_with_emitter(&*html, emitter).for_each(drop);
        found
    }

    fn take(&mut self, event: CallbackEvent<'_>) {
        match (event, &self.tag[..]) {
            (CallbackEvent::OpenStartTag { name }, _) => {
                name.clone_into(&mut self.tag);
                (self.names, self.content) = Default::default();
            }
            (CallbackEvent::EndTag { .. }, _) => self.tag.clear(),
            (CallbackEvent::String { value }, b"title") => self.note(TITLE, tidied(value)),
            (CallbackEvent::AttributeName { name }, b"meta" | b"base") => {
                name.clone_into(&mut self.attribute)
            }
            (CallbackEvent::AttributeValue { value }, b"meta") => match &self.attribute[..] {
                b"property" | b"name" | b"http-equiv" if self.names.len() < 2 => {
                    self.names.push(tidied(value).to_ascii_lowercase());
                }
                b"content" => self.content = tidied(value),
                b"charset" => self.note_charset(Encoding::for_label(value)),
                _ => {}
            },
            (CallbackEvent::AttributeValue { value }, b"base") if self.attribute == b"href" => {
                self.base.get_or_insert_with(|| tidied(value));
            }
            (CallbackEvent::CloseStartTag { .. }, b"meta") => {
                for name in std::mem::take(&mut self.names) {
                    match &*name {
                        "content-type" => self.note_charset(charset_in(&self.content)),
                        name => self.note(name, self.content.clone()),
                    }
                }
            }
            _ => {}
        }
    }

    fn note(&mut self, name: &str, text: String) {
        let mut wanted = PROPERTIES.iter().flat_map(|(_, sources)| *sources).chain(IMAGE);
        if let Some(name) = wanted.find(|wanted| **wanted == name && !text.is_empty()) {
            self.texts.entry(name).or_insert(text);
        }
    }

    /// A page whose tags could be read is not in UTF-16, whatever it says.
    fn note_charset(&mut self, charset: Option<&'static Encoding>) {
        self.charset = self.charset.or(charset.map(Encoding::output_encoding));
    }
}

/// Short, on one line, and without control characters.
fn tidied(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(text);
    let words = text.split(|it: char| it.is_whitespace() || it.is_control());
    let mut text =
        Vec::from_iter(words.filter(|word| !word.is_empty()).take(PREVIEW_TEXT_BYTES)).join(" ");
    text.truncate(text.floor_char_boundary(PREVIEW_TEXT_BYTES));
    text
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn properties(html: &[u8], charset: Option<&'static Encoding>) -> Value {
        Page::read(html, charset).properties.into()
    }

    #[test]
    fn open_graph_comes_before_the_title_and_scripts_are_not_read() {
        let html =
            br#"<title>Plain</title><script>'<meta property="og:title" content="No">'</script>
            <META content="Fish &amp;
              chips" property=og:title><meta property="og:title" content="Second">
            <meta name="Description" content="Fried"><meta property="og:other" content="x">"#;
        let expected = json!({ "og:title": "Fish & chips", "og:description": "Fried" });
        assert_eq!(properties(html, None), expected);
    }

    #[test]
    fn the_headers_character_set_comes_before_the_pages_own() {
        let latin = b"<title>Caf\xe9 &euro;</title>";
        let own =
            [b"<meta http-equiv=Content-Type content='text/html; charset=latin1'>", &latin[..]];
        let wrong = [b"<meta charset=koi8-r>", &latin[..]];
        let expected = json!({ "og:title": "Café €" });
        assert_eq!(properties(&own.concat(), None), expected);
        assert_eq!(
            properties(&wrong.concat(), charset_in("text/html; charset=\"latin1\"")),
            expected
        );
    }

    #[test]
    fn a_character_set_is_read_in_capitals_and_between_spaces() {
        for named in ["CHARSET=Latin1", "charset = latin1"] {
            let meta = format!("<meta http-equiv=Content-Type content='text/html; {named}'>");
            let html = [meta.as_bytes(), b"<title>Caf\xe9</title>"].concat();
            assert_eq!(properties(&html, None), json!({ "og:title": "Café" }));
        }
    }

    #[test]
    fn only_a_web_address_is_passed_on_as_the_pages_own() {
        let with =
            |url| properties(format!("<meta property=og:url content={url}>").as_bytes(), None);
        assert_eq!(with("javascript:alert(1)"), json!({}));
        assert_eq!(with("https://a.test/b"), json!({ "og:url": "https://a.test/b" }));
    }

    #[test]
    fn a_long_text_is_cut_between_characters() {
        let title = properties(format!("<title>a{}", "é".repeat(9999)).as_bytes(), None);
        assert_eq!(title["og:title"].as_str().map(str::len), Some(PREVIEW_TEXT_BYTES - 1));
    }
}
