//! Handing mail to the operator's SMTP server.

use std::{fmt, time::Duration};

use http::StatusCode;
use lettre::{
    Address, AsyncSmtpTransport, AsyncTransport, Message, Tokio1Executor,
    message::{Mailbox, header::ContentType},
};
use ruma::{TransactionId, api::error::ErrorCode};
use wade_http::{MatrixError, Result};
use wade_tasks::Backoff;

use crate::Email;

const TIMEOUT: Duration = Duration::from_secs(30);
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_mins(5));

enum Failure {
    /// The relay has put the message off, or is out of reach.
    Transient,
    Permanent,
}

#[derive(Clone)]
pub struct Mailer {
    transport: AsyncSmtpTransport<Tokio1Executor>,
    from: Mailbox,
}

/// The transport has a password.
impl fmt::Debug for Mailer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Mailer({})", self.from)
    }
}

impl Mailer {
    pub fn new(smtp_url: &str, from: &str) -> Result<Self, &'static str> {
        let mut from: Mailbox = from.parse().or(Err("`email.from` is not an address"))?;
        from.email = with_ascii_domain(from.email);
        let transport = AsyncSmtpTransport::<Tokio1Executor>::from_url(smtp_url);
        let transport =
            transport.or(Err("`email.smtp_url` is not like smtps://user:password@host"))?;
        Ok(Self { transport: transport.build(), from })
    }

    /// Why it failed is for the operator, and goes to the log.
    pub(crate) async fn send(&self, to: Email, subject: String, text: String) -> Result<()> {
        self.attempt(self.message(to, subject, text)?).await.map_err(|_| {
            let why = "The email could not be sent";
            MatrixError::new(StatusCode::BAD_GATEWAY, ErrorCode::Unknown, why)
        })
    }

    /// For a caller who cannot be told of a failure. It tries for as long as the email `is_wanted`.
    pub(crate) async fn send_patiently<F: Future<Output = bool>>(
        &self,
        to: Email,
        subject: String,
        text: String,
        is_wanted: impl Fn() -> F,
    ) -> Result<()> {
        let (message, mut pause) = (self.message(to, subject, text)?, BACKOFF.first);
        while is_wanted().await
            && matches!(self.attempt(message.clone()).await, Err(Failure::Transient))
        {
            tokio::time::sleep(pause).await;
            pause = BACKOFF.after(pause);
        }
        Ok(())
    }

    fn message(&self, to: Email, subject: String, text: String) -> Result<Message> {
        let message = Message::builder()
            .message_id(Some(format!("<{}@{}>", TransactionId::new(), self.from.email.domain())))
            .from(self.from.clone())
            .to(with_ascii_domain(to.0).into())
            .subject(subject)
            .header(ContentType::TEXT_PLAIN);
        message.body(text).map_err(MatrixError::invalid_param)
    }

    async fn attempt(&self, message: Message) -> Result<(), Failure> {
        let Ok(outcome) = tokio::time::timeout(TIMEOUT, self.transport.send(message)).await else {
            tracing::warn!("an email could not be sent: the SMTP server is silent");
            return Err(Failure::Transient);
        };
        outcome.map(drop).map_err(|error| {
            tracing::warn!("an email could not be sent: {error}");
            match error.is_permanent() || error.is_client() {
                true => Failure::Permanent,
                false => Failure::Transient,
            }
        })
    }
}

/// In this form an international domain needs no SMTPUTF8, which many relays lack.
fn with_ascii_domain(address: Address) -> Address {
    let domain = idna::domain_to_ascii(address.domain()).ok();
    domain.and_then(|domain| Address::new(address.user(), domain).ok()).unwrap_or(address)
}
