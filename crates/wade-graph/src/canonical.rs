//! Reading JSON that is canonical already, as nearly every event is when it arrives.
//!
//! Leaving members out of a canonical object gives a canonical object, so what is hashed and
//! signed can be cut from the text, with no tree built and nothing written anew.

use std::borrow::Cow;

use ruma::{CanonicalJsonObject, CanonicalJsonValue, Int};

/// As deep as `serde_json` reads, and so as deep as Synapse does.
const MAX_DEPTH: usize = 127;

/// A canonical JSON object, split into its members.
pub(crate) struct Object<'a>(Vec<Member<'a>>);

pub(crate) struct Member<'a> {
    pub(crate) key: Cow<'a, str>,
    pub(crate) value: &'a str,
    /// Key, colon and value.
    pub(crate) text: &'a str,
}

impl<'a> Object<'a> {
    /// `None` unless `text` is an object, spelled in the one way that canonical JSON allows.
    pub(crate) fn parse(text: &'a str) -> Option<Self> {
        let (mut scanner, mut members) = (Scanner { text, at: 0 }, Vec::with_capacity(14));
        scanner.object(1, |member| members.push(member))?;
        (scanner.at == text.len()).then_some(Self(members))
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = &Member<'a>> {
        self.0.iter()
    }

    pub(crate) fn get(&self, key: &str) -> Option<&'a str> {
        self.members().find(|member| member.key == key).map(|member| member.value)
    }

    pub(crate) fn object(&self, key: &str) -> Option<Self> {
        Self::parse(self.get(key)?)
    }

    pub(crate) fn string(&self, key: &str) -> Option<Cow<'a, str>> {
        string(self.get(key)?)
    }

    /// The text of the object without some of its members.
    pub(crate) fn without(&self, keys: &[&str]) -> String {
        self.rewritten(|member| (!keys.contains(&&*member.key)).then_some(member.text))
    }

    /// The text of the object with each member's text replaced or left out.
    pub(crate) fn rewritten<'b>(&self, edit: impl Fn(&Member<'a>) -> Option<&'b str>) -> String {
        let most = self.members().map(|member| member.text.len() + 1).sum::<usize>() + 2;
        let mut text = String::with_capacity(most);
        text.push('{');
        for member in self.members().filter_map(edit) {
            text.extend((text.len() > 1).then_some(','));
            text.push_str(member);
        }
        text.push('}');
        text
    }

    /// The object as a tree, which is built without serde and so reads every key alike.
    pub(crate) fn to_tree(&self) -> Option<CanonicalJsonObject> {
        self.members().map(|member| Some((member.key.to_string(), tree(member.value)?))).collect()
    }
}

pub(crate) fn tree(value: &str) -> Option<CanonicalJsonValue> {
    if value.starts_with('{') {
        Object::parse(value)?.to_tree().map(Into::into)
    } else if value.starts_with('[') {
        let mut items = Vec::new();
        Scanner { text: value, at: 0 }.array(1, |item| items.push(tree(item)))?;
        items.into_iter().collect::<Option<_>>().map(CanonicalJsonValue::Array)
    } else {
        serde_json::from_str(value).ok()
    }
}

/// What `value` says, if it is a string.
pub(crate) fn string(value: &str) -> Option<Cow<'_, str>> {
    let inner = value.strip_prefix('"')?.strip_suffix('"')?;
    if inner.contains('\\') { serde_json::from_str(value).ok() } else { Some(inner.into()) }
}

struct Scanner<'a> {
    text: &'a str,
    at: usize,
}

impl<'a> Scanner<'a> {
    fn rest(&self) -> &'a [u8] {
        &self.text.as_bytes()[self.at..]
    }

    fn eat(&mut self, token: &[u8]) -> Option<()> {
        self.rest().starts_with(token).then(|| self.at += token.len())
    }

    fn value(&mut self, depth: usize) -> Option<&'a str> {
        let start = self.at;
        match self.rest().first()? {
            b'"' => self.string().map(drop),
            b'{' if depth < MAX_DEPTH => self.object(depth + 1, drop),
            b'[' if depth < MAX_DEPTH => self.array(depth + 1, drop),
            b't' => self.eat(b"true"),
            b'f' => self.eat(b"false"),
            b'n' => self.eat(b"null"),
            _ => self.integer(),
        }?;
        Some(&self.text[start..self.at])
    }

    fn object(&mut self, depth: usize, mut visit: impl FnMut(Member<'a>)) -> Option<()> {
        self.eat(b"{")?;
        let mut last = None;
        while self.eat(b"}").is_none() {
            if last.is_some() {
                self.eat(b",")?;
            }
            let start = self.at;
            let key = match self.string()? {
                Spelling::Plain => Cow::Borrowed(&self.text[start + 1..self.at - 1]),
                Spelling::Escaped => string(&self.text[start..self.at])?,
            };
            if last.replace(key.clone()).is_some_and(|last| last >= key) {
                return None;
            }
            self.eat(b":")?;
            let value = self.value(depth)?;
            visit(Member { key, value, text: &self.text[start..self.at] });
        }
        Some(())
    }

    fn array(&mut self, depth: usize, mut visit: impl FnMut(&'a str)) -> Option<()> {
        self.eat(b"[")?;
        let start = self.at;
        while self.eat(b"]").is_none() {
            if self.at > start {
                self.eat(b",")?;
            }
            visit(self.value(depth)?);
        }
        Some(())
    }

    fn string(&mut self) -> Option<Spelling> {
        self.eat(b"\"")?;
        let mut spelling = Spelling::Plain;
        loop {
            self.at += plain_length(self.rest());
            self.at += match self.rest() {
                [b'"', ..] => return self.eat(b"\"").and(Some(spelling)),
                [b'\\', b'"' | b'\\' | b'b' | b't' | b'n' | b'f' | b'r', ..] => 2,
                [b'\\', b'u', b'0', b'0', b'0', b'0'..=b'7' | b'b' | b'e' | b'f', ..]
                | [b'\\', b'u', b'0', b'0', b'1', b'0'..=b'9' | b'a'..=b'f', ..] => 6,
                _ => return None,
            };
            spelling = Spelling::Escaped;
        }
    }

    fn integer(&mut self) -> Option<()> {
        let length = self.rest().iter().take_while(|b| matches!(b, b'-' | b'0'..=b'9')).count();
        let number = &self.text[self.at..self.at + length];
        self.at += length;
        let is_padded = number.trim_start_matches('-').starts_with('0') && number != "0";
        Int::new(number.parse().ok()?).filter(|_| !is_padded).map(drop)
    }
}

enum Spelling {
    Plain,
    Escaped,
}

/// How many bytes come before the first quote, backslash or control character.
fn plain_length(bytes: &[u8]) -> usize {
    const ONES: u64 = u64::MAX / 255;
    // Marks the bytes that are less than `limit`. Only marks above the first can be false.
    let below = |word: u64, limit: u64| word.wrapping_sub(ONES * limit) & !word & (ONES << 7);
    let (words, tail) = bytes.as_chunks::<8>();
    for (position, word) in words.iter().map(|word| u64::from_le_bytes(*word)).enumerate() {
        let equal = |byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
        let marks = equal(b'"') | equal(b'\\') | below(word, 0x20);
        if marks != 0 {
            return 8 * position + marks.trailing_zeros() as usize / 8;
        }
    }
    8 * words.len() + tail.iter().take_while(|b| !matches!(b, b'"' | b'\\' | ..0x20)).count()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    /// Whether `text` is canonical, on which we must agree with ruma.
    fn is_canonical(text: &str) -> bool {
        let tree = serde_json::from_str::<CanonicalJsonObject>(text).ok();
        let tree = tree.filter(|tree| serde_json::to_string(tree).unwrap() == text);
        assert_eq!(Object::parse(text).map(|object| object.to_tree().unwrap()), tree, "{text}");
        tree.is_some()
    }

    #[test]
    fn text_is_canonical_exactly_when_ruma_would_write_it_so() {
        let sound = r##"{"":[],"\n":{"\"":0,"#":-9007199254740991},"a":[true,null,{},[10,false]],"b":"a long é \u001f\\ string\t","é":"😀"}"##;
        let pieces = Vec::from_iter(
            r#"{ } [ ] , : " \ - 0 1 2 .5 e3 + a é \/ \u0061 \u000a \u000b \u001F \ud83d "a":1,"#
                .split(' ')
                .chain(["", " ", "\n", "\x7f"]),
        );
        let mut random = StdRng::seed_from_u64(1);
        let still_canonical = (0..100_000).filter(|_| {
            let mut text = sound.to_owned();
            for _ in 0..random.random_range(1..3) {
                let start = text.floor_char_boundary(random.random_range(0..=text.len()));
                let end = text.floor_char_boundary(start + random.random_range(0..3));
                text.replace_range(start..end, pieces.choose(&mut random).unwrap());
            }
            is_canonical(&text)
        });
        assert!(still_canonical.count() > 1_000);
    }

    #[test]
    fn nesting_is_bounded_as_in_serde_json() {
        let nested = |depth| format!(r#"{{"a":{}{}}}"#, "[".repeat(depth), "]".repeat(depth));
        assert!(is_canonical(&nested(MAX_DEPTH - 1)));
        assert!(!is_canonical(&nested(MAX_DEPTH)) && !is_canonical(&nested(30_000)));
    }
}
