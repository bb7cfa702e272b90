//! What an operator has said about a model, beyond its versions.
//!
//! It has a key of its own, which only commands write, beside the [`Model`](crate::Model)'s.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tailcut_core::frontend::Config;

use super::checksum::Checksum;
use super::member::Member;
use crate::validation::as_share;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    /// Grows with every change, so that nodes can say how far they have followed.
    pub epoch: u64,
    pub defaults: Defaults,
    pub placement: Placement,
    /// These servers go on holding the model until those of `placement` have loaded it.
    pub moving_from: Option<Placement>,
    /// The digest of each version that was undeployed, so that its name is still never reused.
    pub retired: BTreeMap<String, String>,
    /// The whole model was undeployed. That tells a record that is absent from one that is lost.
    pub undeployed: bool,
}

/// What holds for a request that does not say. Every release writes `min_confidence`, so only damage
/// leaves it out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Defaults {
    /// `None` leaves it to each frontend.
    pub deadline_us: Option<u64>,
    pub min_confidence: f32,
    /// The largest share of its answers that may be rebuilt for want of room or time.
    pub most_rebuilt: Option<f32>,
}

/// Labels, racks and names of servers. A server that matches any of them holds the model, and so
/// does every server if there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Placement(pub BTreeSet<String>);

impl Defaults {
    /// What frontends go by, unless they or the model's settings say otherwise.
    pub const DEADLINE_MS: f64 = 60.0;
    /// As for a request's own `timeout`.
    pub(crate) const LONGEST_DEADLINE_US: u64 = 60_000_000;

    /// Brings each value into its range, whoever wrote it to the store.
    fn clamp(&mut self) {
        let as_share = |number: f32| as_share(number.into()) as f32;
        let deadline_us = self.deadline_us.filter(|micros| *micros > 0);
        self.deadline_us = deadline_us.map(|micros| micros.min(Self::LONGEST_DEADLINE_US));
        self.min_confidence = as_share(self.min_confidence);
        self.most_rebuilt = self.most_rebuilt.map(as_share);
    }

    pub fn most_rebuilt(&self) -> f32 {
        self.most_rebuilt.unwrap_or(Config::DEFAULT_MOST_REBUILT)
    }

    pub fn deadline_ms(&self) -> Option<f64> {
        self.deadline_us.map(|micros| micros as f64 / 1e3)
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.deadline_us.map(Duration::from_micros)
    }
}

impl Placement {
    pub(crate) fn union<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        let places: Option<Vec<_>> = all.map(|it| (!it.is_everywhere()).then_some(&it.0)).collect();
        Self(places.into_iter().flatten().flatten().cloned().collect())
    }

    pub fn is_everywhere(&self) -> bool {
        self.0.is_empty()
    }

    pub fn includes(&self, server: &Member) -> bool {
        self.is_everywhere() || self.0.iter().any(|place| server.is_at(place))
    }
}

impl Settings {
    /// Where the model is held: one placement, or two while it moves.
    pub fn placements(&self) -> impl Iterator<Item = &Placement> {
        [&self.placement].into_iter().chain(&self.moving_from)
    }

    /// As they are stored.
    pub(crate) fn to_json(&self) -> Result<String> {
        Checksum::FIELD.write(self)
    }

    pub(crate) fn parse(model: &str, json: &str) -> Result<Self> {
        let mut settings: Self = Checksum::FIELD.read(json).with_context(|| {
            format!(
                "the store's settings for `{model}` are damaged, or not ones that this tailcut can read\n\
                 hint: run `tailcut sync`, which mends etcd from the bundle store; failing that, restore \
                 the store, or delete its key `settings/{model}` and configure it again"
            )
        })?;
        settings.defaults.clamp();
        Ok(settings)
    }

    /// Those that differ from a new model's, in words.
    pub fn summary(&self) -> Option<String> {
        let Self {
            defaults: Defaults { deadline_us, min_confidence, most_rebuilt },
            placement,
            ..
        } = self;
        let parts = [
            deadline_us.map(|micros| format!("default deadline {} ms", micros as f64 / 1e3)),
            (*min_confidence > 0.0).then(|| format!("default min_confidence {min_confidence}")),
            most_rebuilt
                .map(|share| format!("at most {share} of answers rebuilt for want of room")),
            (!placement.is_everywhere()).then(|| format!("placed on {placement}")),
            self.moving_from.as_ref().map(|old| format!("still moving from {old}")),
        ];
        Some(Vec::from_iter(parts.into_iter().flatten()).join("; ")).filter(|all| !all.is_empty())
    }
}

impl fmt::Display for Placement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_everywhere() {
            return f.write_str("all servers");
        }
        f.write_str(&Vec::from_iter(self.0.iter().map(String::as_str)).join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_changes_what_is_read() {
        let mut settings = Settings::default();
        settings.defaults.min_confidence = 0.95;
        settings.retired = ["1", "checksum"].map(|name| (name.into(), "digest".into())).into();
        let (json, unchecked) = (settings.to_json().unwrap(), serde_json::json!(settings));
        assert_eq!(Settings::parse("m", &json).unwrap(), settings);
        assert_eq!(Settings::parse("m", &unchecked.to_string()).unwrap(), settings);
        for bit in 0..8 * json.len() {
            let mut bytes = json.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let read = Settings::parse("m", &String::from_utf8_lossy(&bytes));
            assert!(read.ok().is_none_or(|read| read == settings), "bit {bit}");
        }
    }
}
