//! The checksum that every durable value in the store ends with.
//!
//! It is the last field of the value's JSON object, and covers the text before it. A release that does
//! not know the field passes over it, and a value without one is read as it is until it is
//! [given one](super::missing_checksums).

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use sha2::{Digest, Sha256};

const DIGITS: usize = 16;

/// The text around the checksum's digits.
pub(crate) struct Checksum {
    before: &'static str,
    after: &'static str,
}

impl Checksum {
    /// For a struct.
    pub const FIELD: Self = Self { before: r#","checksum":""#, after: r#""}"# };
    /// For a map of structs, in which it must pass for one of them.
    pub const ENTRY: Self = Self { before: r#","[checksum]":{"sha256":""#, after: r#""}}"# };
    pub const ENTRY_KEY: &str = "[checksum]";

    pub fn write(&self, value: &impl Serialize) -> Result<String> {
        Ok(self.add_to(serde_json::to_string(value)?))
    }

    fn add_to(&self, json: String) -> String {
        match json.strip_suffix('}').filter(|fields| *fields != "{") {
            Some(fields) => [fields, self.before, &digits_of(fields), self.after].concat(),
            None => json,
        }
    }

    /// `None` if the value has a checksum already, even a damaged one.
    pub(super) fn added_if_missing(&self, json: &str) -> Option<String> {
        let fields: Map<String, Value> = serde_json::from_str(json).ok()?;
        let has_one = fields.keys().any(|key| self.before.starts_with(&format!(r#","{key}":"#)));
        Some(self.add_to(json.trim().into())).filter(|new| !has_one && new != json.trim())
    }

    /// `None` if it is damaged.
    pub fn read<T: DeserializeOwned>(&self, json: &str) -> Option<T> {
        let parts = json.trim().strip_suffix(self.after).and_then(|it| it.rsplit_once(self.before));
        // A version may be called `checksum` too, but other fields follow that.
        let parts = parts.filter(|(_, digits)| !digits.contains('"'));
        let is_whole = parts.is_none_or(|(fields, digits)| digits_of(fields) == digits);
        serde_json::from_str(json).ok().filter(|_| is_whole)
    }
}

fn digits_of(fields: &str) -> String {
    hex::encode(&Sha256::digest(fields)[..DIGITS / 2])
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn no_flipped_bit_changes_what_is_read() {
        let value = json!({"a": {"checksum": "0123456789abcdef"}, "current": "2"});
        for form in [Checksum::FIELD, Checksum::ENTRY] {
            let read = |json: &str| {
                form.read::<Value>(json).map(|it| json!({"a": it["a"], "current": it["current"]}))
            };
            let stored = form.write(&value).unwrap();
            assert_eq!(read(&stored).as_ref(), Some(&value));
            assert_eq!(read(&value.to_string()).as_ref(), Some(&value));
            for bit in 0..8 * stored.len() {
                let mut bytes = stored.clone().into_bytes();
                bytes[bit / 8] ^= 1 << (bit % 8);
                assert!(
                    read(&String::from_utf8_lossy(&bytes)).is_none_or(|it| it == value),
                    "{bit}"
                );
            }
        }
    }
}
