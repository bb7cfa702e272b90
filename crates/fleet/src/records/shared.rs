//! Stores only once what many nodes would say alike.
//!
//! Most of a report or a process's record grows with the models, and is the same on thousands of nodes.
//! In a [compact](crate::records::layout::Layout::compact) fleet that part has a key of its own among the reports,
//! named by its hash, and each node gives only that name.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};

use super::member::Kind;
use crate::store::Entries;

pub(crate) const MARK: &str = "[shared]";

pub(crate) struct Part {
    pub key: String,
    pub json: String,
}

impl Part {
    pub fn new(writer: Kind, value: &impl Serialize) -> Result<Self> {
        let json = serde_json::to_string(value)?;
        Ok(Self { key: format!("{}{MARK}{}", writer.keys(), name_of(&json)), json })
    }
}

fn name_of(json: &str) -> String {
    hex::encode(&Sha256::digest(json)[..12])
}

/// Parses each part of one type once.
pub(crate) struct Parts<'a, T> {
    entries: &'a Entries,
    parsed: BTreeMap<String, Option<Arc<T>>>,
}

impl<'a, T: DeserializeOwned> Parts<'a, T> {
    pub fn new(entries: &'a Entries) -> Self {
        Self { entries, parsed: BTreeMap::new() }
    }

    /// `None` if it is lost or damaged. Its nodes write it again at their next check.
    pub fn get(&mut self, key: String) -> Option<Arc<T>> {
        let parse = |key: &String| {
            let json = self.entries.get(key).filter(|json| key.ends_with(&name_of(json)))?;
            serde_json::from_str(json).ok()
        };
        self.parsed.entry(key).or_insert_with_key(parse).clone()
    }
}
