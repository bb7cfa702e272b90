//! Reads a request's `parameters`. Every name is looked at, to catch misspellings, and none is
//! stored, since a body may hold a million.

use std::borrow::Cow;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::edge::options::Options;
use tailcut_transport::error::Error;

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
