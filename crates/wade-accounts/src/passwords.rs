//! Hashing passwords, without letting a crowd of logins take the machine.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use argon2::{Argon2, PasswordHasher, PasswordVerifier, password_hash::phc::PasswordHash};
use tokio::sync::Semaphore;
use unicode_normalization::UnicodeNormalization;
use wade_http::{MatrixError, Result};

/// Each hash takes a core and 19 MiB.
const AT_ONCE: usize = 2;
const MAX_WAITING: usize = 1024;
const RETRY_WHEN_FULL: Duration = Duration::from_secs(5);
/// How an imported hash begins. It stays until its user changes their password.
const BCRYPT: &str = "$2";

pub(crate) struct Passwords {
    running: Arc<Semaphore>,
    waiting: Semaphore,
    pepper: String,
}

impl Passwords {
    pub(crate) fn new(pepper: String) -> Self {
        Self {
            running: Arc::new(Semaphore::new(AT_ONCE)),
            waiting: Semaphore::new(MAX_WAITING),
            pepper,
        }
    }

    pub(crate) async fn hash(&self, password: String) -> Result<String> {
        let hash = self
            .run(move || {
                Argon2::default().hash_password(String::from_iter(password.nfkc()).as_bytes())
            })
            .await?;
        Ok(hash.map_err(MatrixError::internal)?.to_string())
    }

    /// Takes as long without a hash as with one, so timing does not reveal who has a password.
    pub(crate) async fn matches(&self, password: String, hash: Option<String>) -> Result<bool> {
        let Some(hash) = hash else {
            let hash = |form: String| drop(Argon2::default().hash_password(form.as_bytes()));
            return self
                .run(move || forms(&password).into_iter().for_each(hash))
                .await
                .map(|()| false);
        };
        if hash.starts_with(BCRYPT) {
            // Synapse made it, from the first 72 bytes of this, which is also all that bcrypt reads.
            let peppered = String::from_iter(password.nfkc()) + &self.pepper;
            return self.run(move || bcrypt::verify(peppered, &hash).unwrap_or(false)).await;
        }
        let hash = PasswordHash::new(&hash).map_err(MatrixError::internal)?;
        let is_it =
            move |form: String| Argon2::default().verify_password(form.as_bytes(), &hash).is_ok();
        self.run(move || forms(&password).into_iter().any(is_it)).await
    }

    async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
        let _place =
            self.waiting.try_acquire().map_err(|_| MatrixError::limit_exceeded(RETRY_WHEN_FULL))?;
        let turn =
            Arc::clone(&self.running).acquire_owned().await.map_err(MatrixError::internal)?;
        let work = move || {
            let _turn = turn;
            work()
        };
        tokio::task::spawn_blocking(work).await.map_err(MatrixError::internal)
    }
}

/// What may have been hashed for a password. Keyboards differ in how they compose letters, so we hash
/// its NFKC form. Older hashes are of whatever was typed. A password in ASCII has only one form.
fn forms(typed: &str) -> BTreeSet<String> {
    [typed.nfkc().collect(), typed.to_owned(), typed.nfc().collect(), typed.nfd().collect()].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_password_works_in_either_unicode_form_whenever_it_was_set() {
        let passwords = Passwords::new(String::new());
        let forms = ["contrase\u{f1}a\u{b2}", "contrasen\u{303}a\u{b2}"];
        for set in forms {
            let as_typed = Argon2::default().hash_password(set.as_bytes()).unwrap().to_string();
            for hash in [as_typed, passwords.hash(set.into()).await.unwrap()] {
                let takes = |typed: &str| passwords.matches(typed.into(), Some(hash.clone()));
                assert!(takes(forms[0]).await.unwrap() && takes(forms[1]).await.unwrap());
                assert!(!takes("contrasena\u{b2}").await.unwrap());
            }
        }
    }
}
