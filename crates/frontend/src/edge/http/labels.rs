//! What `/classify` gives.

use std::borrow::Cow;

use serde::Serialize;
use tailcut_bundle::Manifest;
use tailcut_bundle::manifest::OutputSpec;
use tailcut_transport::error::Error;

use crate::edge::reply::Reply;
use crate::edge::selection::Selection;
use crate::edge::tensors::best_first;

#[derive(Serialize)]
pub struct Labels<'a> {
    /// From a tagger: every class that reaches its threshold, best first.
    #[serde(skip_serializing_if = "Option::is_none")]
    tags: Option<Vec<Cow<'a, str>>>,
    /// These three run in step, best first.
    labels: Vec<Cow<'a, str>>,
    scores: Option<Vec<f32>>,
    classes: Vec<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    why_no_scores: Option<&'static str>,
}

pub fn select(manifest: &Manifest) -> Result<Selection, Error> {
    if manifest.output.is_absent() {
        return Err(Error::bad_input(format!(
            "the model gives no class scores, so no labels; post the photo to \
             /v2/models/{model}/embed, or to /v2/models/{model}/infer as a BYTES input",
            model = manifest.model
        )));
    }
    Ok(Selection::nothing())
}

impl<'a> Labels<'a> {
    pub fn new(reply: &'a Reply, top: usize) -> Self {
        let manifest = reply.bundle.manifest();
        let probabilities = manifest.output.shown(reply.scores());
        let classes = best_first(reply.scores(), top);
        let label = |class: usize| match &manifest.output.labels {
            Some(labels) => Cow::from(&labels[class]),
            None => class.to_string().into(),
        };
        let tags = manifest.output.form.is_tags().then(|| {
            let count = manifest.output.answer(reply.scores()).len();
            best_first(reply.scores(), count).into_iter().map(label).collect()
        });
        Self {
            tags,
            labels: classes.iter().map(|&class| label(class)).collect(),
            why_no_scores: probabilities.is_none().then_some(OutputSpec::UNKNOWN_FORM),
            scores: probabilities.map(|all| classes.iter().map(|&class| all[class]).collect()),
            classes,
        }
    }
}
