//! A model's measured time beside its deadline, as `up`, `deploy` and `status` give it.

use std::fmt;
use std::path::Path;

use serde::Serialize;
use tailcut_bundle::Manifest;

use crate::hints::quoted;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Timing {
    pub inference_ms: f64,
    pub deadline_ms: f64,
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

    /// What to do if it does not fit: tune the model `name`, which saves servers too, or give
    /// `deadline_flag` a larger value. `source` is the model as a shell takes it, with its flags.
    pub fn remedy(self, name: &str, source: &[String], deadline_flag: &str) -> String {
        let outs = (1..).map(|it| format!("{name}-tuned-{it}"));
        let out = outs.into_iter().find(|it| !Path::new(it).exists()).unwrap_or_default();
        format!(
            "find a quicker way to serve it with `tailcut tune {} --data PHOTOS --name {name} \
             --deadline-ms {} --out {out}`, where PHOTOS is a folder of your photos; or {}",
            source.join(" "),
            self.deadline_ms.ceil(),
            self.longer(deadline_flag)
        )
    }

    /// As [`Self::remedy`], which has no quicker way to find for a model that we have quantised.
    pub fn remedy_for(self, manifest: &Manifest, source: &[String], deadline_flag: &str) -> String {
        match manifest.measured.original {
            Some(_) => self.longer(deadline_flag),
            None => self.remedy(&manifest.model, source, deadline_flag),
        }
    }

    fn longer(self, deadline_flag: &str) -> String {
        format!("allow a longer deadline with `{deadline_flag} {}`", self.enough_ms())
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

/// The `source` for a model that this process was given, with the flags of `A` that describe it.
pub fn source<A: clap::Args>(model: &Path) -> Vec<String> {
    [vec![quoted(&model.to_string_lossy())], crate::hints::given::<A>(&["name", "version"])]
        .concat()
}

/// The `remedy` for a time that was measured on one core.
pub fn beside_sharing(remedy: &str) -> String {
    format!(
        "a server can give most models several of its cores for a query. If that is not enough, or \
         to need fewer cores, {remedy}"
    )
}
