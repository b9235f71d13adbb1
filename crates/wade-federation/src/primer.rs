//! Sealing a [primer](wade_protocol::primer), and compressing an answer against it.

use std::io::{self, Read};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ruma::serde::Base64;
use wade_protocol::primer::{Answer, MAX_BYTES, WINDOW_LOG};

const LEVEL: i32 = 1;

/// As its resident keeps it. Texts and answers are JSON as it travels, and so not escaped.
pub(crate) struct Primer {
    text: Vec<u8>,
    key: [u8; 32],
    pub(crate) sealed: Vec<u8>,
}

impl Primer {
    pub(crate) fn of(text: Vec<u8>) -> io::Result<Self> {
        let (key, mut sealed) = (rand::random(), zstd::bulk::compress(&text, LEVEL)?);
        let key: [u8; 32] = key;
        let done = cipher(&key)?.seal_in_place_append_tag(nonce(), Aad::empty(), &mut sealed);
        done.map_err(io::Error::other)?;
        Ok(Self { text, key, sealed })
    }

    /// Whoever is sent this can read the primer too.
    pub(crate) fn shorten(&self, answer: &[u8]) -> io::Result<Answer> {
        let mut encoder = zstd::Encoder::with_ref_prefix(Vec::new(), LEVEL, &self.text)?;
        encoder.window_log(WINDOW_LOG)?;
        encoder.long_distance_matching(true)?;
        encoder.set_pledged_src_size(Some(answer.len() as u64))?;
        io::copy(&mut &*answer, &mut encoder)?;
        let (key, rest) = (Base64::new(self.key.into()), Base64::new(encoder.finish()?));
        Ok(Answer::Primed { key, rest })
    }
}

/// The answer that was [shortened](Primer::shorten) by the `sealed` primer.
pub(crate) fn restore(mut sealed: Vec<u8>, answer: &Answer) -> io::Result<Vec<u8>> {
    let Answer::Primed { key, rest } = answer;
    let opened = cipher(key.as_bytes())?.open_in_place(nonce(), Aad::empty(), &mut sealed);
    let opened = opened.map_err(|_| io::Error::other("the key does not open the primer"))?;
    let text = decompress(opened, &[])?;
    decompress(rest.as_bytes(), &text)
}

fn decompress(frame: &[u8], prefix: &[u8]) -> io::Result<Vec<u8>> {
    let (mut decoder, mut bytes) = (zstd::Decoder::with_ref_prefix(frame, prefix)?, Vec::new());
    decoder.window_log_max(WINDOW_LOG)?;
    match decoder.take(MAX_BYTES as u64 + 1).read_to_end(&mut bytes)? {
        ..=MAX_BYTES => Ok(bytes),
        _ => Err(io::Error::other("it is too large")),
    }
}

fn cipher(key: &[u8]) -> io::Result<LessSafeKey> {
    let key = UnboundKey::new(&AES_256_GCM, key);
    key.map(LessSafeKey::new).map_err(|_| io::Error::other("the key has the wrong length"))
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Events that do not compress.
    fn events(count: usize) -> Vec<Vec<u8>> {
        (0..count).map(|_| rand::random_iter().take(1000).collect()).collect()
    }

    #[test]
    fn an_answer_that_is_much_like_its_primer_fits_a_first_window_and_comes_back_whole() {
        let mut events = events(1000);
        let primer = Primer::of(events[2..].concat()).unwrap();
        events.swap(10, 900);
        let answer = events.concat();

        let short = primer.shorten(&answer).unwrap();

        assert!(serde_json::to_vec(&short).unwrap().len() < 10_000);
        assert!(restore(primer.sealed, &short).unwrap() == answer);
    }

    #[test]
    fn the_key_of_one_primer_opens_no_other() {
        let [one, other] = [(); 2].map(|()| Primer::of(b"{}".into()).unwrap());
        assert!(restore(one.sealed, &other.shorten(b"{}").unwrap()).is_err());
    }

    #[test]
    fn a_resident_cannot_fill_our_memory_with_a_primer_or_an_answer() {
        let (small, huge) = (vec![b' '; 10], vec![b' '; MAX_BYTES + 1]);
        for (text, answer) in [(&huge, &small), (&small, &huge)] {
            let primer = Primer::of(text.clone()).unwrap();
            let short = primer.shorten(answer).unwrap();
            assert!(restore(primer.sealed, &short).is_err());
        }
    }
}
