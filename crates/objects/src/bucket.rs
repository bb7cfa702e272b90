//! Requests to one bucket, and what to do when they fail.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use http::{HeaderMap, Method, StatusCode, header};
use object_store::aws::{AmazonS3ConfigKey as Key, AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpRequestBody, HttpResponse};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::runtime::Runtime;

use crate::settings::{bucket_url, client, s3_builder};

/// A store that has never answered is more likely misnamed than down.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
const WAITS: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(5));
/// After this many failures while others succeed, the fault is the object's.
const MOST_STRIKES: u32 = 10;

/// What a signature takes to be escaped.
pub(crate) const ESCAPED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const ESCAPED_IN_KEY: &AsciiSet = &ESCAPED.remove(b'/');

/// Its threads move the bytes of all connections.
pub(crate) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
    runtime.expect("a few threads can be started")
});

pub struct Bucket {
    name: String,
    url: String,
    region: String,
    /// An anonymous reader has none.
    credentials: Option<AwsCredentialProvider>,
    is_payer: bool,
    client: HttpClient,
    patience: Duration,
    successes: AtomicU64,
}

pub struct Object {
    pub key: String,
    pub bytes: u64,
    /// It differs once the object has been replaced. A store that gives no ETag has none.
    pub version: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Other objects may still be read.
    #[error("{0}")]
    Object(String),
    #[error("{0}")]
    Store(String),
}

/// Why one try failed.
pub(crate) enum Failure {
    Passing(String),
    Lasting(Error),
}

/// One piece of work's failures so far.
#[derive(Default)]
pub(crate) struct Tries {
    count: u32,
    strikes: u32,
    /// A listing cannot be left for later as an object can, so it has no strikes.
    is_listing: bool,
    /// The store's count of successes, and since when it has stood there.
    still: Option<(u64, Instant)>,
}

#[derive(Default, serde::Deserialize)]
#[serde(rename_all = "PascalCase", default)]
struct Refusal {
    code: String,
    message: String,
}

pub fn is_url(path: &Path) -> bool {
    path.as_os_str().as_encoded_bytes().starts_with(b"s3://")
}

impl Object {
    pub const NO_URL: &str = "no URL can name a key that is empty, or has `.` or `..` in its path";

    pub(crate) fn new(
        key: String,
        bytes: u64,
        etag: Option<&str>,
        modified_s: Option<i64>,
    ) -> Self {
        let version = etag.map(|it| it.trim_matches('"')).filter(|it| !it.is_empty());
        let version = version.map(|etag| format!("{etag} {bytes} {}", modified_s.unwrap_or(0)));
        Self { key, bytes, version }
    }

    pub(crate) fn from_headers(key: &str, headers: &HeaderMap) -> Result<Self, Failure> {
        let text = |name| headers.get(name).and_then(|it| it.to_str().ok());
        let bytes = text(header::CONTENT_LENGTH).and_then(|it| it.parse().ok());
        let bytes =
            bytes.ok_or_else(|| Error::Object("the store does not give its size".into()))?;
        let modified = text(header::LAST_MODIFIED).map(chrono::DateTime::parse_from_rfc2822);
        let modified_s = modified.and_then(Result::ok).map(|it| it.timestamp());
        Ok(Self::new(key.into(), bytes, text(header::ETAG), modified_s))
    }

    /// A URL with a `.` or `..` among its parts would lead to another object.
    pub fn has_url(key: &str) -> bool {
        !key.is_empty() && !key.split('/').any(|part| part == "." || part == "..")
    }
}

impl Tries {
    pub fn of_a_listing() -> Self {
        Self { is_listing: true, ..Self::default() }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Lasting(error)
    }
}

impl Failure {
    pub fn passing(error: impl std::error::Error + Send + Sync + 'static) -> Self {
        Self::Passing(anyhow::Error::new(error).root_cause().to_string())
    }
}

impl Bucket {
    /// The bucket's name and the key in `s3://BUCKET/KEY`. As in AWS's own tools, nothing is escaped.
    pub fn split(url: &Path) -> anyhow::Result<(&str, &str)> {
        let text = url.to_str().and_then(|it| it.strip_prefix("s3://"));
        let text = text.with_context(|| format!("`{}` is not UTF-8", url.display()))?;
        let (name, key) = text.split_once('/').unwrap_or((text, ""));
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
        ensure!(
            name.starts_with(|c: char| c.is_ascii_alphanumeric()) && name.chars().all(is_plain),
            "`{}` names no bucket\nhint: write it as s3://BUCKET/PREFIX",
            url.display()
        );
        Ok((name, key))
    }

    /// Requests are repeated until the store has answered nothing for as long as `patience`.
    pub fn open(name: &str, patience: Duration) -> anyhow::Result<Arc<Self>> {
        let builder = s3_builder()?.with_bucket_name(name);
        let is_on = |key| builder.get_config_value(&key).is_some_and(|it| it == "true");
        let (is_anonymous, is_payer) = (is_on(Key::SkipSignature), is_on(Key::RequestPayer));
        let region = builder.get_config_value(&Key::Region).unwrap_or("us-east-1".into());
        let (url, client) = (bucket_url(&builder, name, &region), client(&builder)?);
        ensure!(
            url.parse::<http::Uri>().is_ok_and(|it| it.scheme().is_some()),
            "`{url}` is not a URL\nhint: set AWS_ENDPOINT_URL to https://HOST[:PORT]"
        );
        let credentials = (!is_anonymous).then_some(builder.build()?.credentials().clone());
        if let Some(Err(error)) =
            credentials.as_ref().map(|it| RUNTIME.block_on(it.get_credential()))
        {
            bail!(
                "found no keys for `s3://{name}`: {error}\nhint: set AWS_ACCESS_KEY_ID and \
                 AWS_SECRET_ACCESS_KEY, or AWS_SKIP_SIGNATURE=true for a public bucket"
            );
        }
        let (name, successes) = (name.into(), AtomicU64::new(0));
        Ok(Arc::new(Self { name, url, region, credentials, is_payer, client, patience, successes }))
    }

    pub fn url_of(&self, key: &str) -> String {
        format!("s3://{}/{key}", self.name)
    }

    /// Its size and version, without its content. A refusal does not say why.
    pub fn look(&self, key: &str) -> Result<Object, Error> {
        let place = Self::place_of(key)?;
        self.persist(&mut Tries::default(), async || {
            let response = self.send(Method::HEAD, &place, &[]).await?;
            self.count_success();
            Object::from_headers(key, response.headers())
        })
    }

    pub(crate) fn place_of(key: &str) -> Result<String, Error> {
        match Object::has_url(key) {
            true => Ok(format!("/{}", utf8_percent_encode(key, ESCAPED_IN_KEY))),
            false => Err(Error::Object(Object::NO_URL.into())),
        }
    }

    pub(crate) fn count_success(&self) {
        self.successes.fetch_add(1, Relaxed);
    }

    /// Repeats an `attempt` while its failures may pass.
    pub(crate) fn persist<T>(
        &self,
        tries: &mut Tries,
        mut attempt: impl AsyncFnMut() -> Result<T, Failure>,
    ) -> Result<T, Error> {
        loop {
            match RUNTIME.block_on(attempt()) {
                Ok(done) => return Ok(done),
                Err(Failure::Lasting(error)) => return Err(error),
                Err(Failure::Passing(why)) => self.wait_after(tries, why)?,
            }
        }
    }

    fn wait_after(&self, tries: &mut Tries, why: String) -> Result<(), Error> {
        let successes = self.successes.load(Relaxed);
        let has_served_others = tries.still.take_if(|it| it.0 != successes).is_some();
        let still = tries.still.get_or_insert((successes, Instant::now())).1.elapsed();
        tries.strikes += u32::from(has_served_others && !tries.is_listing);
        if tries.strikes >= MOST_STRIKES {
            return Err(Error::Object(format!("the store keeps failing on it: {why}")));
        }
        if still > if successes == 0 { FIRST_PATIENCE.min(self.patience) } else { self.patience } {
            return Err(Error::Store(format!(
                "`s3://{}` has failed for {} s: {why}\nhint: check that `{}` is the right place, \
                 and run this again when it answers",
                self.name,
                still.as_secs(),
                self.url
            )));
        }
        let wait = WAITS.1.min(WAITS.0 * (1 << tries.count.min(10)));
        tries.count += 1;
        std::thread::sleep(wait.mul_f64(rand::random_range(0.5..1.5)));
        Ok(())
    }

    /// `place` follows the bucket's URL: a key's, or the query of a listing.
    pub(crate) async fn send(
        &self,
        method: Method,
        place: &str,
        headers: &[(header::HeaderName, String)],
    ) -> Result<HttpResponse, Failure> {
        let mut request = http::Request::builder().method(method).uri(self.url.clone() + place);
        for (name, value) in headers {
            request = request.header(name, value);
        }
        let request = request.body(HttpRequestBody::empty());
        let mut request = request.map_err(|error| Error::Object(error.to_string()))?;
        if let Some(credentials) = &self.credentials {
            let credential = credentials.get_credential().await.map_err(Failure::passing)?;
            AwsAuthorizer::new(&credential, "s3", &self.region)
                .with_request_payer(self.is_payer)
                .try_authorize(&mut request, None)
                .map_err(|error| {
                    Error::Store(format!("cannot sign with these AWS keys: {error}"))
                })?;
        }
        let response = self.client.execute(request).await.map_err(Failure::passing)?;
        if response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await.map_err(Failure::passing)?;
        let refusal = quick_xml::de::from_reader(&body[..]).unwrap_or_default();
        Err(self.judge(head.status, &head.headers, refusal, !place.starts_with('/')))
    }

    fn judge(
        &self,
        status: StatusCode,
        headers: &HeaderMap,
        refusal: Refusal,
        lists: bool,
    ) -> Failure {
        let Refusal { code, message } = refusal;
        let said = match &*code {
            "" => format!("the store said {status}"),
            _ => format!("the store said {code} ({:.200})", message.trim_end_matches('.')),
        };
        let region = headers.get("x-amz-bucket-region").and_then(|it| it.to_str().ok());
        let hint = match (&*code, status.as_u16(), region.filter(|&it| it != self.region)) {
            ("RequestTimeout", ..) | (_, 408 | 429 | 500.., _) => return Failure::Passing(said),
            // A list of URLs may name other buckets too.
            (_, 301 | 400, Some(region)) if !lists => {
                return Error::Object(format!("{said}; it needs AWS_REGION={region}")).into();
            }
            ("NoSuchBucket", ..) if !lists => return Error::Object(said).into(),
            (_, 301 | 400, Some(region)) => format!("set AWS_REGION={region}"),
            ("NoSuchBucket", ..) => "check the bucket's name, and AWS_ENDPOINT_URL".into(),
            ("RequestTimeTooSkewed", ..) => "set this machine's clock".into(),
            (
                "InvalidAccessKeyId" | "SignatureDoesNotMatch" | "ExpiredToken" | "InvalidToken",
                ..,
            )
            | (_, 401, _) => "check or renew your AWS keys, and run this again".into(),
            (_, 403, _) if lists => "allow `s3:ListBucket` on the bucket".into(),
            _ if lists => format!("check that `{}` is the right place", self.url),
            ("AccessDenied" | "", 403, _) => {
                return Error::Object(format!("{said}; allow `s3:GetObject` on it")).into();
            }
            (_, 412, _) => return Error::Object("it was replaced as it was read".into()).into(),
            _ => return Error::Object(said).into(),
        };
        Error::Store(format!("cannot read `s3://{}`: {said}\nhint: {hint}", self.name)).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_is_repeated_however_often_objects_are_read_meanwhile() {
        let bucket = Bucket {
            name: "photos".into(),
            url: String::new(),
            region: String::new(),
            credentials: None,
            is_payer: false,
            client: client(&Default::default()).unwrap(),
            patience: Duration::MAX,
            successes: AtomicU64::new(0),
        };
        let goes_on = |mut tries: Tries| {
            (0..=MOST_STRIKES).all(|_| {
                // Each wait is then the shortest.
                tries.count = 0;
                bucket.count_success();
                bucket.wait_after(&mut tries, "it is throttled".into()).is_ok()
            })
        };
        assert!(goes_on(Tries::of_a_listing()) && !goes_on(Tries::default()));
    }
}
