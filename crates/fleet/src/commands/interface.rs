//! Whether a version takes and gives all that another does.
//!
//! Clients that name no version cannot tell which one they will get, so both must fit them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use tailcut_bundle::manifest::{Datatype, InputSpec, OutputSpec};
use tailcut_bundle::{Form, Manifest};

use crate::bundles;
use crate::bundles::BundleStore;
use crate::records::{Model, Version};
use crate::store::Address;

/// The machine that gives an order need not be able to reach the bundle store.
const FETCH_WITHIN: Duration = Duration::from_secs(3);
const CLASS_SCORES: &str = "give class scores";
/// A classifier's logits will do, and so will a tagger's. It is never stored, since release 0.4 would
/// ask those very words of the next version.
const ANY_LOGITS: &str = "give logits";

/// What clients may rely on besides [`Version::tensors`], in words.
pub fn offers(manifest: &Manifest) -> BTreeSet<String> {
    let outputs = manifest.outputs().map(|output| {
        let row = output.shape.get(1..).unwrap_or_default();
        format!("give the output {} {} {row:?}", output.name, output.datatype)
    });
    let photos = (!manifest.input.tensors_only).then(|| "take photos".to_owned());
    let scores = (!manifest.output.is_absent()).then(|| CLASS_SCORES.to_owned());
    let has_form = scores.is_some() && !manifest.output.may_be_tags;
    let form = has_form.then(|| scores_as(manifest.output.form));
    outputs.chain(photos).chain(scores).chain(form).chain(pixels(&manifest.input)).collect()
}

fn scores_as(form: Form) -> String {
    format!("give its scores as {}", word(&form))
}

/// Scores that name no form are logits of some kind.
fn with_implied(offers: &BTreeSet<String>) -> BTreeSet<String> {
    let has_form = Form::value_variants().iter().any(|&it| offers.contains(&scores_as(it)));
    let implied = (offers.contains(CLASS_SCORES) && !has_form).then(|| ANY_LOGITS.to_owned());
    offers.iter().cloned().chain(implied).collect()
}

fn is_offered(offer: &str, by: &BTreeSet<String>) -> bool {
    let has = |form| by.contains(&scores_as(form));
    by.contains(offer) || offer == ANY_LOGITS && (has(Form::Logits) || has(Form::TagLogits))
}

impl Model {
    /// Whether it is this manifest's model, and gives a classifier's logits in that version, or else
    /// in the serving one. If the record does not say, a rollout compares the two bundles' forms.
    pub fn is_classifier(&self, manifest: &Manifest) -> bool {
        let version = self.versions.get(&manifest.version).unwrap_or(self.default_version());
        self.name == manifest.model
            && version.offers.as_ref().is_none_or(|it| it.contains(&scores_as(Form::Logits)))
    }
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
                BundleStore::open_apart(location).await?.manifest(digest).await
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
        let Some((old, new)) = old.zip(new) else { return Ok(()) };
        let (old, new) = (&with_implied(old), &with_implied(new));
        let lost = Vec::from_iter(old.iter().filter(|it| !is_offered(it, new)).cloned());
        let loses_form =
            new.contains(ANY_LOGITS) && !old.contains(ANY_LOGITS) && is_offered(ANY_LOGITS, old);
        let hint = if loses_form && lost.len() == 1 { OutputSpec::UNKNOWN_FORM } else { hint };
        ensure!(
            lost.is_empty(),
            "version `{to}` does not {}, as `{}` does\nhint: {hint}",
            lost.join(", and does not "),
            model.current
        );
        Ok(())
    }
}
