//! Parses a tensor's JSON `data`, flat or nested, straight into little-endian bytes.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::{STANDARD_PAD_INDIFFERENT, URL_SAFE_PAD_INDIFFERENT};
use bytes::Bytes;
use serde::de::{self, DeserializeSeed, Deserializer, SeqAccess, Visitor};
use tailcut_bundle::manifest::{Datatype, InputSpec};

use tailcut_transport::error::Error;

pub fn parse(spec: &InputSpec, rows: usize, json: &str) -> Result<Bytes, Error> {
    let [a, b, c] = spec.shape;
    let shape = [rows, a, b, c];
    parse_shaped(spec.datatype, &shape, json).map(Bytes::from).map_err(|error| {
        Error::bad_input(format!(
            "the `data` of `{}` is wrong ({:.200}); send {} {} values, flat or nested as {shape:?}",
            spec.name,
            error.to_string(),
            rows * spec.size().values(),
            spec.datatype.name(),
        ))
    })
}

/// JSON cannot hold a file's bytes, so they come in base64, as KServe's clients send them.
pub fn files(rows: usize, json: &str) -> Result<Vec<Bytes>, Error> {
    // These count the strings and lists before any is stored. A `data:` URL has a comma of its own.
    let parts = json.bytes().filter(|byte| b",[".contains(byte)).count();
    let texts = (parts <= 3 * rows).then(|| serde_json::from_str::<Vec<File>>(json).ok()).flatten();
    let decode = |(File::Flat(text) | File::Nested([text])): File| from_base64(&text);
    let texts = texts.filter(|texts| texts.len() == rows);
    texts.and_then(|texts| texts.into_iter().map(|text| decode(text).map(Bytes::from)).collect()).ok_or_else(|| {
        Error::bad_input(format!(
            "the `data` of the BYTES input is wrong; send {rows} files as strings of base64, or \
             send them raw with the binary tensor extension"
        ))
    })
}

/// In either alphabet, padded or not, in lines or not, and alone or in a `data:` URL.
fn from_base64(text: &str) -> Option<Vec<u8>> {
    let in_url = text.strip_prefix("data:").and_then(|url| url.split_once(";base64,"));
    let text = String::from_iter(in_url.map_or(text, |(_, data)| data).lines().map(str::trim));
    let is_url_safe = memchr::memchr2(b'-', b'_', text.as_bytes()).is_some();
    if is_url_safe { URL_SAFE_PAD_INDIFFERENT } else { STANDARD_PAD_INDIFFERENT }.decode(text).ok()
}

#[derive(serde::Deserialize)]
#[serde(untagged)]
enum File {
    Flat(String),
    Nested([String; 1]),
}

fn parse_shaped(datatype: Datatype, shape: &[usize], json: &str) -> serde_json::Result<Vec<u8>> {
    // A value takes at least two characters, so a short text cannot make us reserve much.
    let values = shape.iter().product::<usize>().min(json.len() / 2);
    let mut bytes = Vec::with_capacity(values * datatype.size());
    Values { datatype, shape, bytes: &mut bytes }
        .deserialize(&mut serde_json::Deserializer::from_str(json))?;
    Ok(bytes)
}

/// A number, or a list that holds exactly the values of `shape`.
struct Values<'a> {
    datatype: Datatype,
    shape: &'a [usize],
    bytes: &'a mut Vec<u8>,
}

impl<'de> DeserializeSeed<'de> for Values<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Values<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a number")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<(), A::Error> {
        let Self { datatype, shape, bytes } = self;
        let [_, inner @ ..] = shape else { return Err(de::Error::custom("nested too deeply")) };
        let values: usize = shape.iter().product();
        let end = bytes.len() + values * datatype.size();
        while bytes.len() <= end
            && list.next_element_seed(Values { datatype, shape: inner, bytes })?.is_some()
        {}
        if bytes.len() != end {
            return Err(de::Error::custom(format_args!("a list does not hold {values} values")));
        }
        Ok(())
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<(), E> {
        self.visit_f64(value as f64)
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<(), E> {
        self.visit_f64(value as f64)
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<(), E> {
        match self.datatype {
            Datatype::Fp32 => self.bytes.extend_from_slice(&(value as f32).to_le_bytes()),
            Datatype::Uint8 if f64::from(value as u8) == value => self.bytes.push(value as u8),
            Datatype::Uint8 => {
                return Err(E::custom(format_args!("{value} is not a whole number from 0 to 255")));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pixels(json: &str) -> serde_json::Result<Vec<u8>> {
        parse_shaped(Datatype::Uint8, &[2, 1, 2], json)
    }

    #[test]
    fn flat_and_nested_data_are_the_same_tensor() {
        for json in ["[1,2,3,4]", "[[1,2],[3,4.0]]", "[[[1,2]],[[3,4]]]"] {
            assert_eq!(pixels(json).unwrap(), [1, 2, 3, 4], "{json}");
        }
    }

    #[test]
    fn ragged_or_out_of_range_data_is_refused() {
        let shapes = ["[1,2,3]", "[1,2,3,4,5]", "[[1],[2,3,4]]", "[[[[1],[2]]],[[[3],[4]]]]"];
        let values = ["[1,2,3,256]", "[1,2,3,-1]", "[1,2,3,0.5]", "[1,2,3,null]", "[1,2,3,\"4\"]"];
        for json in shapes.into_iter().chain(values) {
            assert!(pixels(json).is_err(), "{json}");
        }
    }
}
