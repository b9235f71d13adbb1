//! One byte for each of the commonest phrases in events. JSON has no use for the control
//! characters, so those stand for them.

/// Part of the schema: only ever added to, up to 32. None is shorter than eight bytes.
const PHRASES: [&str; 26] = [
    "m.room.message",
    "m.room.member",
    "m.room.encrypted",
    "m.reaction",
    "m.room.redaction",
    r#"{"body":""#,
    r#"","msgtype":"m.text"}"#,
    r#"{"avatar_url":"mxc://"#,
    r#"{"displayname":""#,
    r#"","displayname":""#,
    r#"","membership":"join"}"#,
    r#""membership":"join"}"#,
    r#""membership":"leave""#,
    r#""membership":""#,
    r#""msgtype":"m.text"}"#,
    r#"","format":"org.matrix.custom.html","formatted_body":""#,
    r#""m.mentions":{"#,
    r#""m.relates_to":{"#,
    r#""m.in_reply_to":{"#,
    r#""m.new_content":{"#,
    r#""event_id":"$"#,
    r#""rel_type":"m."#,
    r#"{"algorithm":"m.megolm.v1.aes-sha2","ciphertext":""#,
    r#"","device_id":""#,
    r#"","sender_key":""#,
    r#"","session_id":""#,
];

pub(super) fn shorten(text: &str) -> String {
    let (mut short, mut copied) = (String::with_capacity(text.len()), 0);
    for (at, byte) in text.bytes().enumerate() {
        if at >= copied && (at == 0 || matches!(byte, b'"' | b'{')) {
            let rest = &text.as_bytes()[at..];
            let is_next = |phrase: &&str| {
                phrase.as_bytes().first_chunk::<8>() == rest.first_chunk()
                    && rest.starts_with(phrase.as_bytes())
            };
            if let Some(code) = PHRASES.iter().position(is_next) {
                short.push_str(&text[copied..at]);
                short.push(char::from(code as u8));
                copied = at + PHRASES[code].len();
            }
        }
    }
    short + &text[copied..]
}

/// Whether `short` is the one byte for `phrase`.
pub(super) fn stands_for(short: &str, phrase: &str) -> bool {
    matches!(short.as_bytes(), &[code] if PHRASES.get(usize::from(code)) == Some(&phrase))
}

pub(super) fn expand(short: &str, text: &mut String) {
    let mut copied = 0;
    for (at, byte) in short.bytes().enumerate() {
        if let Some(phrase) = PHRASES.get(usize::from(byte)) {
            text.extend([&short[copied..at], phrase]);
            copied = at + 1;
        }
    }
    text.push_str(&short[copied..]);
}
