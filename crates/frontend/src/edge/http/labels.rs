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

pub fn select(manifest: &Manifest, top: usize) -> Result<Selection, Error> {
    if manifest.output.is_absent() {
        return Err(lacks("class scores, so no labels", manifest));
    }
    Ok(Selection::labels(top))
}

/// For a model that does not give `what` a route returns. It names only routes that would answer.
pub fn lacks(what: &str, manifest: &Manifest) -> Error {
    let Manifest { model, output, other_outputs, .. } = manifest;
    let embeds = other_outputs.iter().any(|it| it.is_vector());
    let routes = [(!output.is_absent(), "classify"), (embeds, "embed")].into_iter();
    let routes = routes.filter(|it| it.0).map(|(_, it)| format!("to /v2/models/{model}/{it}, or "));
    Error::bad_input(format!(
        "`{model}` gives no {what}; post the photo {}to /v2/models/{model}/infer as a BYTES input",
        String::from_iter(routes)
    ))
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
