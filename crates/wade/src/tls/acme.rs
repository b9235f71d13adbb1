//! A certificate that the server obtains and renews by itself, from an ACME authority.
//!
//! It proves its name inside a TLS handshake (the TLS-ALPN-01 challenge), so port 443 is the only
//! one that must be open.

use std::{collections::BTreeSet, fs, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use http_body_util::{BodyExt, Full};
use instant_acme::{
    Account, AuthorizationStatus, BodyWrapper, BytesResponse, ChallengeType, HttpClient,
    Identifier, NewAccount, NewOrder, Order, OrderStatus, RetryPolicy,
};
use rcgen::{CertificateParams, CustomExtension, KeyPair};
use rustls::{crypto::aws_lc_rs::sign::any_supported_type, sign::CertifiedKey};
use tokio::{signal::unix::Signal, time::timeout};
use wade_net::{Limits, Url, WebClient};
use wade_tasks::Backoff;

use super::{certificate::Certificate, presented::Presented};
use crate::data_dir::DataDir;

pub(crate) const LETS_ENCRYPT: &str = "https://acme-v02.api.letsencrypt.org/directory";

/// Let's Encrypt allows five failures an hour, and this makes five.
const RETRIES: Backoff = Backoff::new(Duration::from_mins(2), LONGEST_WAIT);
/// The longest sleep, since a sleep does not follow changes to the clock.
const LONGEST_WAIT: Duration = Duration::from_hours(1);
const POLLING: RetryPolicy = RetryPolicy::new().timeout(Duration::from_mins(2));
const ANSWER_LIMITS: Limits = Limits::up_to(1 << 20);

#[derive(Clone, Debug)]
pub(crate) struct Acme {
    pub directory: Url,
    /// An email address that the authority may write to.
    pub contact: Option<String>,
    pub names: BTreeSet<String>,
}

impl Acme {
    /// The one that was obtained last, if it is still for the right names and has not expired.
    pub(crate) fn stored(&self, data_dir: &Path) -> Option<Certificate> {
        let pem = fs::read(data_dir.join(self.file_name("pem"))).ok()?;
        let certificate = Certificate::from_pem(&pem, &pem).ok()?;
        self.names.iter().all(|name| certificate.check(name).is_ok()).then_some(certificate)
    }

    /// Obtains a certificate whenever one is due. SIGHUP cuts a wait short. It never returns.
    pub(crate) async fn renew(
        &self,
        presented: &Presented,
        folder: &DataDir,
        web: WebClient,
        mut hangups: Signal,
    ) {
        let mut retry_after = RETRIES.first;
        loop {
            let mut wait = presented.current().map_or(Duration::ZERO, |it| it.time_until_renewal());
            if wait.is_zero() {
                let outcome = self.obtain(presented, folder, &web).await;
                presented.challenge_answers.lock().clear();
                let Err(error) = outcome else {
                    retry_after = RETRIES.first;
                    continue;
                };
                (wait, retry_after) = (retry_after, RETRIES.after(retry_after));
                tracing::warn!(
                    "cannot obtain a certificate, and will try again in {} minutes or on SIGHUP; \
                     `wade doctor` may say why: {error:#}",
                    wait.as_secs() / 60
                );
            }
            timeout(wait.min(LONGEST_WAIT), hangups.recv()).await.ok();
        }
    }

    async fn obtain(&self, presented: &Presented, folder: &DataDir, web: &WebClient) -> Result<()> {
        let names = Vec::from_iter(self.names.iter().cloned());
        tracing::info!("asking {} for a certificate for {}", self.directory, names.join(" and "));
        let account = self.account(folder, web).await?;
        let identifiers = Vec::from_iter(names.into_iter().map(Identifier::Dns));
        let mut order = account.new_order(&NewOrder::new(&identifiers)).await?;
        prove_names(&mut order, presented).await?;
        let key = order.finalize().await?;
        let chain = order.poll_certificate(&POLLING).await?;

        let certificate = Certificate::from_pem(chain.as_bytes(), key.as_bytes())?;
        // One file, so that a crash cannot part the certificate from its key.
        if let Err(error) = write(folder, &self.file_name("pem"), key + &chain) {
            tracing::warn!("the new certificate will not survive a restart: {error:#}");
        }
        let is_due_again = certificate.time_until_renewal().is_zero();
        presented.replace(certificate)?;
        ensure!(!is_due_again, "the new certificate is already old, so check this machine's clock");
        tracing::info!("obtained a certificate");
        Ok(())
    }

    async fn account(&self, folder: &DataDir, web: &WebClient) -> Result<Account> {
        let builder = Account::builder_with_http(Box::new(Http(web.clone())));
        let (file, contact) = (self.file_name("json"), self.contact.as_ref());
        let path = folder.path().join(&file);
        if path.try_exists()? {
            let credentials = serde_json::from_slice(&fs::read(&path)?)
                .with_context(|| format!("{} is damaged, and may be deleted", path.display()))?;
            return Ok(builder.from_credentials(credentials).await?);
        }
        let contact = contact.map(|address| format!("mailto:{address}"));
        let contact = contact.as_deref();
        let new = NewAccount {
            contact: contact.as_slice(),
            terms_of_service_agreed: true,
            only_return_existing: false,
        };
        let (account, credentials) = builder.create(&new, self.directory.to_string(), None).await?;
        write(folder, &file, serde_json::to_string(&credentials)?)?;
        Ok(account)
    }

    /// Each authority has its own files, so that a staging certificate never outlives a trial.
    fn file_name(&self, extension: &str) -> String {
        format!("acme-{}.{extension}", self.directory.host_str().unwrap_or_default())
    }
}

fn write(folder: &DataDir, name: &str, text: String) -> Result<()> {
    folder.create(name, |draft| Ok(fs::write(draft, text)?))
}

/// An authority can tell of a failure as it takes our answer, or later. Both are reported alike.
async fn prove_names(order: &mut Order, presented: &Presented) -> Result<()> {
    let status = async {
        answer_challenges(order, presented).await?;
        anyhow::Ok(order.poll_ready(&POLLING).await?)
    };
    let status = status.await;
    if !matches!(status, Ok(OrderStatus::Ready)) {
        check_challenges(order).await?;
        bail!("the authority says that the order is {:?}", status?);
    }
    Ok(())
}

async fn answer_challenges(order: &mut Order, presented: &Presented) -> Result<()> {
    let mut authorizations = order.authorizations();
    while let Some(mut authorization) = authorizations.next().await.transpose()? {
        if authorization.status != AuthorizationStatus::Pending {
            continue;
        }
        let Some(mut challenge) = authorization.challenge(ChallengeType::TlsAlpn01) else {
            bail!("the authority does not offer the TLS-ALPN-01 challenge");
        };
        let name = challenge.identifier().to_string();
        let answer = challenge_answer(&name, challenge.key_authorization().digest().as_ref())?;
        presented.challenge_answers.lock().insert(name, answer);
        challenge.set_ready().await?;
    }
    Ok(())
}

/// A self-signed certificate for `name` that carries `digest`.
fn challenge_answer(name: &str, digest: &[u8]) -> Result<Arc<CertifiedKey>> {
    let (key, mut params) = (KeyPair::generate()?, CertificateParams::new([name.to_owned()])?);
    params.custom_extensions.push(CustomExtension::new_acme_identifier(digest));
    let chain = vec![params.self_signed(&key)?.into()];
    Ok(CertifiedKey::new(chain, any_supported_type(&key.into())?).into())
}

/// Fails with the authority's own words, if it was not satisfied by one of our answers.
async fn check_challenges(order: &mut Order) -> Result<()> {
    let mut authorizations = order.authorizations();
    while let Some(mut authorization) = authorizations.next().await.transpose()? {
        let state = authorization.refresh().await?;
        if let Some(problem) = state.challenges.iter().find_map(|it| it.error.as_ref()) {
            bail!("the authority could not confirm {}: {problem}", state.identifier());
        }
    }
    Ok(())
}

/// Lets the ACME library use our resolver and trusted authorities, in place of a second set.
struct Http(WebClient);

impl HttpClient for Http {
    fn request(
        &self,
        request: http::Request<BodyWrapper<Bytes>>,
    ) -> BoxFuture<'static, Result<BytesResponse, instant_acme::Error>> {
        let web = self.0.clone();
        Box::pin(async move {
            let (head, body) = request.into_parts();
            let Ok(body) = body.collect().await;
            let request = http::Request::from_parts(head, body.to_bytes());
            let response = web.send(request, ANSWER_LIMITS).await;
            let response = response.map_err(|error| instant_acme::Error::Other(error.into()))?;
            Ok(response.map(Full::new).into())
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// An authority that fails to reach us, and says so in its answer to `/challenge` if `is_quick`.
    struct Authority {
        is_quick: bool,
    }

    impl HttpClient for Authority {
        fn request(
            &self,
            request: http::Request<BodyWrapper<Bytes>>,
        ) -> BoxFuture<'static, Result<BytesResponse, instant_acme::Error>> {
            let challenge = |has_failed: bool| {
                let error = has_failed.then(|| json!({ "detail": "no route" }));
                let status = if has_failed { "invalid" } else { "processing" };
                json!({ "type": "tls-alpn-01", "url": "/challenge", "status": status, "error": error })
            };
            let body = match request.uri().path() {
                "/" => json!({ "newNonce": "/new", "newAccount": "/new", "newOrder": "/order" }),
                "/order" => {
                    json!({ "status": "invalid", "authorizations": ["/name"], "finalize": "/end" })
                }
                "/name" => json!({
                    "identifier": { "type": "dns", "value": "chat.test" },
                    "status": "pending",
                    "challenges": [challenge(true)],
                }),
                "/challenge" => challenge(self.is_quick),
                _ => json!({}),
            };
            let head = http::Response::builder().header("location", "/order");
            let response =
                head.header("replay-nonce", "1").body(Full::<Bytes>::from(body.to_string()));
            Box::pin(async { Ok(response.unwrap().into()) })
        }
    }

    #[tokio::test]
    async fn a_failed_challenge_is_reported_with_its_name_however_soon_it_fails() {
        for is_quick in [false, true] {
            let new = NewAccount {
                contact: &[],
                terms_of_service_agreed: true,
                only_return_existing: false,
            };
            let builder = Account::builder_with_http(Box::new(Authority { is_quick }));
            let (account, _) = builder.create(&new, "/".into(), None).await.unwrap();
            let names = [Identifier::Dns("chat.test".into())];
            let mut order = account.new_order(&NewOrder::new(&names)).await.unwrap();

            let error = prove_names(&mut order, &Presented::new("chat.test", None)).await;
            let expected = "the authority could not confirm chat.test: API error: no route";
            assert_eq!(error.unwrap_err().to_string(), expected, "quick: {is_quick}");
        }
    }
}
