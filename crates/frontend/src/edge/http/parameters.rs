//! Reads a request's `parameters`. Every name is looked at, to catch misspellings, and none is
//! stored, since a body may hold a million.

use std::borrow::Cow;
use std::fmt;
use std::time::Duration;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::edge::error::Error;
use crate::edge::options::Options;

/// The tensor is the only large part of an honest request, so all else is this close to an end.
const PEEK_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct Parameters {
    pub options: Options,
    pub binary_data_output: Option<bool>,
    /// The first bad parameter. As an error of the parser's, it would be blamed on the JSON.
    pub mistake: Option<Error>,
}

#[derive(Deserialize)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'de> Deserialize<'de> for Parameters {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Parameters {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object of parameters")
    }

    fn visit_map<M: MapAccess<'de>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some(Name(name)) = map.next_key()? {
            if name == "binary_data_output" {
                self.binary_data_output = map.next_value()?;
            } else if let Some(value) = map.next_value::<Option<&RawValue>>()?
                && self.mistake.is_none()
            {
                self.mistake = self.options.set(&name, value.get().trim_matches('"')).err();
            }
        }
        Ok(self)
    }
}

/// The `timeout` of a request that is too large to parse here. It only decides how long the request
/// may wait for a worker, so a body that misleads us harms nobody else.
pub fn peek_timeout(json: &[u8]) -> Option<Duration> {
    let reach = json.len().min(PEEK_BYTES);
    [&json[..reach], &json[json.len() - reach..]].into_iter().find_map(|end| {
        let end = String::from_utf8_lossy(end);
        let value = end.rsplit_once("\"timeout\"")?.1.trim_start().strip_prefix(':')?;
        let mut options = Options::default();
        options.set("timeout", value.split([',', '}']).next()?.trim().trim_matches('"')).ok()?;
        options.timeout
    })
}
