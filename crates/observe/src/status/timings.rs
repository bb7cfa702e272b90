//! Each version's time on the servers, beside its deadline.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tailcut_fleet::hints::quoted;
use tailcut_fleet::timing::{Timing, configure_deadline};

use crate::metrics::{FrontendSnapshot, Minute, Minutes};

#[derive(Serialize)]
pub struct VersionTiming {
    pub model: String,
    pub version: String,
    #[serde(flatten)]
    pub timing: Timing,
    /// Where its bundle is stored.
    #[serde(skip)]
    pub place: Option<String>,
}

impl VersionTiming {
    /// By the median frontend. `own_deadline_ms` is that of a model's settings.
    pub fn all(
        frontends: &Minutes<FrontendSnapshot>,
        own_deadline_ms: impl Fn(&str) -> Option<f64>,
    ) -> Vec<Self> {
        let mut heard = BTreeMap::<_, Vec<_>>::new();
        for Minute { now, .. } in frontends.values() {
            for it in &now.service_times {
                heard.entry((it.model.clone(), it.version.clone())).or_default().push(Timing {
                    inference_ms: it.median_ms,
                    deadline_ms: own_deadline_ms(&it.model).unwrap_or(now.deadline_ms),
                });
            }
        }
        let medians = heard.into_iter().map(|((model, version), mut all)| {
            all.sort_by(|a, b| a.inference_ms.total_cmp(&b.inference_ms));
            Self { model, version, timing: all[all.len() / 2], place: None }
        });
        medians.collect()
    }

    /// It has so many queries a second.
    pub fn remedy(&self, rate: f64) -> String {
        let place = quoted(self.place.as_deref().unwrap_or("BUNDLE"));
        let source = [place, format!("--rate {}", rate.ceil().max(1.0))];
        self.timing.remedy(&self.model, &source, &configure_deadline(&self.model))
    }
}

impl fmt::Display for VersionTiming {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{} {}", self.model, self.version, self.timing)
    }
}
