//! One object's content. After a broken connection it carries on in the same version of it.

use std::io::{self, Read};

use bytes::{Buf, Bytes};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use http::{Method, StatusCode, header};
use object_store::client::HttpError;

use crate::bucket::{Bucket, Error, Failure, Object, Tries};

/// Its errors hold an [`Error`].
pub struct Reader<'a> {
    bucket: &'a Bucket,
    /// As it is being read, which may not be as it was listed.
    pub object: Object,
    etag: Option<String>,
    body: Option<BoxStream<'static, Result<Bytes, HttpError>>>,
    piece: Bytes,
    received: u64,
}

impl Bucket {
    pub fn read(&self, key: &str) -> Result<Reader<'_>, Error> {
        let place = Self::place_of(key)?;
        self.persist(&mut Tries::default(), async || {
            let (head, body) = self.send(Method::GET, &place, &[]).await?.into_parts();
            let object = Object::from_headers(key, &head.headers)?;
            let etag =
                head.headers.get(header::ETAG).and_then(|it| it.to_str().ok()).map(Into::into);
            let body = Some(body.bytes_stream());
            Ok(Reader { bucket: self, object, etag, body, piece: Bytes::new(), received: 0 })
        })
    }
}

impl Reader<'_> {
    async fn next_piece(&mut self) -> Result<Bytes, Failure> {
        let mut body = match self.body.take() {
            Some(body) => body,
            None => self.rest().await?,
        };
        let piece = body.try_next().await.map_err(Failure::passing)?;
        let piece = piece.ok_or_else(|| Failure::Passing("its response ended early".into()))?;
        self.body = Some(body);
        Ok(piece)
    }

    async fn rest(&self) -> Result<BoxStream<'static, Result<Bytes, HttpError>>, Failure> {
        let lost = |why| Error::Object(format!("its connection broke, and {why}"));
        let etag = self.etag.clone().ok_or_else(|| lost("the store gives it no ETag"))?;
        let range = format!("bytes={}-", self.received);
        let headers = [(header::RANGE, range), (header::IF_MATCH, etag.clone())];
        let response =
            self.bucket.send(Method::GET, &Bucket::place_of(&self.object.key)?, &headers).await?;
        // Not every store heeds those headers.
        if response.headers().get(header::ETAG).is_none_or(|it| *it != etag) {
            return Err(lost("it has been replaced").into());
        }
        if response.status() != StatusCode::PARTIAL_CONTENT && self.received > 0 {
            return Err(lost("the store cannot send the rest").into());
        }
        Ok(response.into_body().bytes_stream())
    }
}

impl Read for Reader<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while self.piece.is_empty() && self.received < self.object.bytes {
            let bucket = self.bucket;
            let piece = bucket.persist(&mut Tries::default(), async || self.next_piece().await);
            self.piece = piece.map_err(io::Error::other)?;
            self.received += self.piece.len() as u64;
            bucket.count_success();
        }
        let length = out.len().min(self.piece.len());
        self.piece.copy_to_slice(&mut out[..length]);
        Ok(length)
    }
}
