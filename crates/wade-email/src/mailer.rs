//! Handing mail to the operator's SMTP server.

use std::{fmt, time::Duration};

use http::StatusCode;
use lettre::{
    AsyncSmtpTransport, AsyncTransport, Message, Tokio1Executor,
    message::{Mailbox, header::ContentType},
};
use ruma::{TransactionId, api::error::ErrorCode};
use wade_http::{MatrixError, Result};

use crate::Email;

const TIMEOUT: Duration = Duration::from_secs(30);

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
        let from = from.parse().or(Err("`email.from` is not an address"))?;
        let transport = AsyncSmtpTransport::<Tokio1Executor>::from_url(smtp_url);
        let transport =
            transport.or(Err("`email.smtp_url` is not like smtps://user:password@host"))?;
        Ok(Self { transport: transport.build(), from })
    }

    /// Why it failed is for the operator, and goes to the log.
    pub(crate) async fn send(&self, to: Email, subject: String, text: String) -> Result<()> {
        let message = Message::builder()
            .message_id(Some(format!("<{}@{}>", TransactionId::new(), self.from.email.domain())))
            .from(self.from.clone())
            .to(to.0.into())
            .subject(subject)
            .header(ContentType::TEXT_PLAIN);
        let message = message.body(text).map_err(MatrixError::invalid_param)?;
        match tokio::time::timeout(TIMEOUT, self.transport.send(message)).await {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(error)) => tracing::warn!("an email could not be sent: {error}"),
            Err(_) => tracing::warn!("an email could not be sent: the SMTP server is silent"),
        }
        Err(MatrixError::new(
            StatusCode::BAD_GATEWAY,
            ErrorCode::Unknown,
            "The email could not be sent",
        ))
    }
}
