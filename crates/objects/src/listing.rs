//! What a bucket holds, a page at a time.

use std::sync::{Arc, mpsc};

use http::Method;
use percent_encoding::{percent_decode_str, utf8_percent_encode};
use serde::Deserialize;

use crate::bucket::{Bucket, ESCAPED, Error, Failure, Object, Tries};

/// The response to `ListObjectsV2`.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    is_truncated: bool,
    next_continuation_token: Option<String>,
    encoding_type: Option<String>,
    #[serde(default)]
    contents: Vec<Entry>,
    #[serde(default)]
    common_prefixes: Vec<Folder>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    key: String,
    size: u64,
    last_modified: Option<String>,
    e_tag: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Folder {
    prefix: String,
}

/// A folder's own objects, and the prefixes of the folders in it.
pub(crate) type Contents = (Vec<Object>, Vec<String>);

impl Page {
    fn contents(self) -> Contents {
        let decoded = |text: String| match self.encoding_type.as_deref() {
            Some("url") => percent_decode_str(&text.replace('+', " ")).decode_utf8_lossy().into(),
            _ => text,
        };
        let objects = self.contents.into_iter().map(|entry| {
            let modified =
                entry.last_modified.and_then(|it| chrono::DateTime::parse_from_rfc3339(&it).ok());
            let modified_s = modified.map(|it| it.timestamp());
            Object::new(decoded(entry.key), entry.size, entry.e_tag.as_deref(), modified_s)
        });
        // Consoles make a folder by storing an empty object with its name.
        let objects = objects.filter(|it| it.bytes > 0 || !it.key.ends_with('/')).collect();
        (objects, self.common_prefixes.into_iter().map(|it| decoded(it.prefix)).collect())
    }
}

impl Bucket {
    /// What the keys in the folder `key` begin with. So `photos` leaves out `photos-old/`.
    pub fn prefix_of(key: &str) -> String {
        if key.is_empty() || key.ends_with('/') { key.into() } else { format!("{key}/") }
    }

    pub fn has_any(&self, prefix: &str) -> Result<bool, Error> {
        let found =
            self.pages(prefix, "").find(|page| !page.as_ref().is_ok_and(|it| it.0.is_empty()));
        Ok(found.transpose()?.is_some())
    }

    /// Every object under `prefix`. The next pages are fetched while one is used. An error ends it.
    pub fn list(
        self: &Arc<Self>,
        prefix: &str,
    ) -> impl Iterator<Item = Result<Object, Error>> + use<> {
        let (bucket, prefix, (fetched, pages)) =
            (self.clone(), prefix.to_owned(), mpsc::sync_channel(1));
        std::thread::spawn(move || bucket.pages(&prefix, "").try_for_each(|it| fetched.send(it)));
        pages.into_iter().flat_map(|page| match page {
            Ok((objects, _)) => Vec::from_iter(objects.into_iter().map(Ok)),
            Err(error) => vec![Err(error)],
        })
    }

    /// With the `delimiter` `/`, it leaves out what is in subfolders.
    pub(crate) fn pages(
        &self,
        prefix: &str,
        delimiter: &str,
    ) -> impl Iterator<Item = Result<Contents, Error>> {
        let pair = |name, value: &str| match value {
            "" => String::new(),
            _ => format!("&{name}={}", utf8_percent_encode(value, ESCAPED)),
        };
        let query = format!(
            "?list-type=2&encoding-type=url{}{}",
            pair("prefix", prefix),
            pair("delimiter", delimiter)
        );
        let mut next = Some(String::new());
        std::iter::from_fn(move || {
            let token = next.take()?;
            let query = query.clone() + &pair("continuation-token", &token);
            let page = self.persist(&mut Tries::of_a_listing(), async || {
                let body = self.send(Method::GET, &query, &[]).await?.into_body();
                let body = body.bytes().await.map_err(Failure::passing)?;
                let page: Page = quick_xml::de::from_reader(&body[..]).map_err(|error| {
                    Failure::Passing(format!("its listing is not S3's: {error}"))
                })?;
                let goes_on = page
                    .next_continuation_token
                    .as_ref()
                    .is_some_and(|it| !it.is_empty() && *it != token);
                match page.is_truncated && !goes_on {
                    true => Err(Failure::Passing("its listing breaks off".into())),
                    false => Ok(page),
                }
            });
            Some(page.map(|mut page| {
                self.count_success();
                next = page.next_continuation_token.take().filter(|_| page.is_truncated);
                page.contents()
            }))
        })
    }
}
