//! Whether a version takes and gives all that another does.
//!
//! Clients that name no version cannot tell which one they will get, so both must fit them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use tailcut_bundle::Manifest;
use tailcut_bundle::manifest::{Datatype, InputSpec};

use crate::bundles;
use crate::bundles::BundleStore;
use crate::records::{Model, Version};
use crate::store::Address;

/// The machine that gives an order need not be able to reach the bundle store.
const FETCH_WITHIN: Duration = Duration::from_secs(3);

/// What clients may rely on besides [`Version::tensors`], in words.
pub fn offers(manifest: &Manifest) -> BTreeSet<String> {
    let outputs = manifest.outputs().map(|output| {
        let row = output.shape.get(1..).unwrap_or_default();
        format!("give the output {} {} {row:?}", output.name, output.datatype)
    });
    let photos = (!manifest.input.tensors_only).then(|| "take photos".to_owned());
    let scores = (!manifest.output.is_absent()).then(|| "give class scores".to_owned());
    let form =
        scores.as_ref().map(|_| format!("give its scores as {}", word(&manifest.output.form)));
    outputs.chain(photos).chain(scores).chain(form).chain(pixels(&manifest.input)).collect()
}

/// What the numbers in a client's tensor mean, if that is known.
fn pixels(input: &InputSpec) -> Vec<String> {
    let mut meanings = Vec::new();
    if !input.tensors_only && input.size().channels == 3 {
        meanings.push(format!("take colours in the order {}", word(&input.channels)));
    }
    if !input.tensors_only && input.datatype == Datatype::Fp32 {
        let each =
            |it: &[f32]| Vec::from_iter(it.iter().copied().cycle().take(input.size().channels));
        let (mean, std) = (each(&input.mean), each(&input.std));
        meanings.push(format!("take pixels scaled by the mean {mean:?} and the std {std:?}"));
    }
    meanings
}

fn word(choice: &impl ValueEnum) -> String {
    choice.to_possible_value().expect("none is hidden").get_name().to_owned()
}

/// What versions offer whose records do not say, by digest.
#[derive(Default)]
pub struct Interfaces(BTreeMap<String, BTreeSet<String>>);

impl Interfaces {
    /// Reads the manifests that it would take to check a move to version `to`.
    pub async fn fetch(store: &Address, model: &Model, to: &str) -> Self {
        let mut found = Self::default();
        let versions = [&*model.current, to].map(|name| model.versions.get(name));
        let unknown = versions.into_iter().flatten().filter(|it| it.offers.is_none());
        for Version { digest, stored_in, .. } in unknown.filter(|_| model.current != to) {
            let manifest = async {
                let location = bundles::location(stored_in.as_deref(), store)?;
                BundleStore::open(&location)?.manifest(digest).await
            };
            match tokio::time::timeout(FETCH_WITHIN, manifest).await {
                Ok(Ok(manifest)) => drop(found.0.insert(digest.clone(), offers(&manifest))),
                _ => eprintln!(
                    "warning: bundle {digest:.12} cannot be read from here, so only the versions' \
                     input and first output are compared"
                ),
            }
        }
        found
    }

    /// Fails unless the serving version's clients can be given version `to`.
    pub fn check(&self, model: &Model, to: &str, hint: &str) -> Result<()> {
        let (old, new) = (&model.versions[&model.current], model.version(to)?);
        ensure!(
            new.tensors == old.tensors,
            "version `{to}` has the tensors `{}`, and clients now use `{}`\nhint: {hint}",
            new.tensors,
            old.tensors
        );
        let [old, new] = [old, new].map(|it| it.offers.as_ref().or(self.0.get(&it.digest)));
        let lost = Vec::from_iter(
            old.zip(new).into_iter().flat_map(|(old, new)| old.difference(new)).cloned(),
        );
        ensure!(
            lost.is_empty(),
            "version `{to}` does not {}, as `{}` does\nhint: {hint}",
            lost.join(", and does not "),
            model.current
        );
        Ok(())
    }
}
