//! Fetching files, whose bytes are passed on exactly as they come.

use bytes::Bytes;
use http::{HeaderMap, Request, Response, header};
use hyper::body::Incoming;
use ruma::ServerName;
use url::{Position, Url};

use super::{Exchange, Transport};
use crate::{
    Error, Refusal, body,
    connect::{Connection, Route},
    pool::{Length, Turn},
    x_matrix,
};

/// A content delivery network seldom needs more than one.
const MAX_REDIRECTS: usize = 3;

/// A successful answer whose headers have come. Its reader must bound its size and the time that it
/// takes. Dropping it hangs up.
pub struct Download {
    response: Response<Incoming>,
    /// Where the connection goes back to at the answer's end, if it came from the pool.
    pooled: Option<(Transport, Turn, Connection)>,
}

impl Download {
    fn new(
        response: Response<Incoming>,
        pooled: Option<(Transport, Turn, Connection)>,
    ) -> Result<Self, Error> {
        match response.headers().get(header::CONTENT_ENCODING) {
            Some(coding) if coding != "identity" => Err(Error::bad_answer("it is compressed")),
            _ => Ok(Self { response, pooled }),
        }
    }

    pub fn headers(&self) -> &HeaderMap {
        self.response.headers()
    }

    /// `None` at the answer's end.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        let chunk = body::next_chunk(self.response.body_mut()).await?;
        if let Some((transport, turn, connection)) = self.pooled.take_if(|_| chunk.is_none()) {
            transport.keep(turn, connection);
        }
        Ok(chunk)
    }
}

impl Transport {
    /// A signed `GET` of a path and query.
    pub async fn download(&self, server: &ServerName, target: &str) -> Result<Download, Error> {
        let mut request = get(target)?;
        x_matrix::sign(&mut request, &self.0.identity, server)?;
        self.begin_download(server, request).await
    }

    /// For the endpoints from before media needed authentication.
    pub async fn download_unsigned(
        &self,
        server: &ServerName,
        target: &str,
    ) -> Result<Download, Error> {
        self.begin_download(server, get(target)?).await
    }

    /// Follows a link that a peer has given. Like any other connection, that for each redirect is
    /// refused if its address is private.
    pub async fn download_url(&self, url: &str) -> Result<Download, Error> {
        let (connector, mut url) = (&self.0.connector, Url::parse(url).map_err(Error::bad_answer)?);
        for _ in 0..=MAX_REDIRECTS {
            if url.scheme() != "https" {
                return Err(Error::bad_answer("redirected away from HTTPS"));
            }
            let request = get(&url[Position::BeforePath..Position::AfterQuery])?;
            let route = Route::to(&url, connector).await?;
            let response = connector.connect(route).await?.send(request).await?;
            let (status, headers) = (response.status(), response.headers());
            match headers.get(header::LOCATION).and_then(|value| value.to_str().ok()) {
                _ if status.is_success() => return Download::new(response, None),
                Some(next) if status.is_redirection() => {
                    url = url.join(next).map_err(Error::bad_answer)?;
                }
                _ => return Err(Refusal::new(status, headers, Bytes::new()).into()),
            }
        }
        Err(Error::bad_answer("too many redirects"))
    }

    async fn begin_download(
        &self,
        server: &ServerName,
        request: Request<Bytes>,
    ) -> Result<Download, Error> {
        let Exchange { response, connection, turn } =
            self.exchange(server, request, Length::Download).await?;
        Download::new(response, Some((self.clone(), turn, connection)))
    }
}

fn get(target: &str) -> Result<Request<Bytes>, Error> {
    let request = Request::get(target).header(header::ACCEPT_ENCODING, "identity");
    request.body(Bytes::new()).map_err(Error::bad_answer)
}
