//! A model's measured time beside its deadline, as `up`, `deploy` and `status` give it.

use std::fmt;

use serde::Serialize;

/// ResNet-50's. Until int8 has been timed for a model, it is worth trying if this would do.
const BEST_INT8_TIME: f64 = 0.3;
/// The remedy for a bundle, whose source and flags we do not know.
pub const TRAIN_IN_INT8: &str = "a version from `tailcut train --serve int8`";

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Timing {
    pub inference_ms: f64,
    pub deadline_ms: f64,
    /// From [`tailcut_bundle::Manifest::int8_time`].
    #[serde(skip)]
    pub int8_time: Option<f64>,
}

impl Timing {
    /// A query whose server stalls needs time to run again.
    pub fn fits(self) -> bool {
        2.0 * self.inference_ms <= self.deadline_ms
    }

    /// A deadline with room for decoding and queues too.
    pub fn enough_ms(self) -> f64 {
        ((4.0 * self.inference_ms / 10.0).ceil() * 10.0).min(60_000.0)
    }

    /// What to do if it does not fit: serve `in_int8` if that would, since it saves servers too, and
    /// otherwise give `deadline_flag` a larger value.
    pub fn remedy(self, in_int8: &str, deadline_flag: &str) -> String {
        let inference_ms = self.inference_ms * self.int8_time.unwrap_or(BEST_INT8_TIME);
        if (Self { inference_ms, ..self }).fits() {
            let takes = if self.int8_time.is_some() {
                "should take about"
            } else {
                "may take as little as"
            };
            format!("serve {in_int8}, which {takes} {inference_ms:.0} ms")
        } else {
            format!("allow a longer deadline with `{deadline_flag} {}`", self.enough_ms())
        }
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { inference_ms, deadline_ms, .. } = self;
        let decimals = usize::from(*inference_ms < 10.0) + usize::from(*inference_ms < 1.0);
        write!(f, "takes {inference_ms:.decimals$} ms of a {deadline_ms} ms deadline")?;
        if self.fits() { Ok(()) } else { write!(f, ", so many queries may miss it") }
    }
}

/// The `deadline_flag` for a model in a running fleet.
pub fn configure_deadline(model: &str) -> String {
    format!("tailcut configure {model} --default-deadline-ms")
}

/// The `in_int8` for what the user has named: a bundle, or a model that `train` takes too.
pub fn in_int8(source: &std::path::Path) -> String {
    if source.join(tailcut_bundle::manifest::MANIFEST_FILE).exists() {
        return TRAIN_IN_INT8.into();
    }
    format!(
        "the bundle from `tailcut train --model {} --data PHOTOS --serve int8 --weights none --out BUNDLE` \
         (with any flags that describe the model here)",
        source.display()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn int8_is_the_remedy_only_where_it_would_be_enough() {
        let remedy = |inference_ms, int8_time| {
            Timing { inference_ms, deadline_ms: 60.0, int8_time }.remedy("X", "--deadline-ms")
        };
        assert_eq!(remedy(80.0, None), "serve X, which may take as little as 24 ms");
        assert_eq!(remedy(80.0, Some(0.3)), "serve X, which should take about 24 ms");
        assert_eq!(remedy(110.0, None), "allow a longer deadline with `--deadline-ms 440`");
        assert_eq!(remedy(41.0, Some(1.0)), "allow a longer deadline with `--deadline-ms 170`");
    }
}
