//! What a model gives.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use ort::session::Session;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_bundle::form::{self, Meaning};
use tailcut_bundle::manifest::{InputSpec, OutputSpec};
use tailcut_bundle::onnx::Graph;
use tailcut_bundle::others::TensorSpec;
use tailcut_bundle::{Form, InputTensor};

use super::{Args, FormFlag};
use crate::runtime::{element, value};

const SAMPLES: usize = 4;

/// A few rows of each output that has the type and shape of class scores.
type Samples = BTreeMap<String, Vec<Vec<f32>>>;

/// The class scores, which only labels need. So a doubt about them is a note, and not an error.
pub fn scores(
    session: &mut Session,
    graph: &Graph,
    input: &InputSpec,
    args: &Args,
    notes: &mut Vec<String>,
) -> Result<OutputSpec> {
    let mut samples = sample(session, input).context("it fails on an image")?;
    samples.retain(|name, _| args.output.as_ref().is_none_or(|wanted| wanted == name));
    let wants_scores = matches!(args.form, Some(FormFlag::Scores(_)))
        || args.output.is_some() && args.form.is_none()
        || args.threshold.is_some()
        || args.labels.is_some();
    let Some((name, form)) = choose(graph, &samples, args.form) else {
        let advice = "name an FP32 output of shape [N, classes] with `--output`, and its `--form`";
        ensure!(!wants_scores, "it is unclear what its class scores are\nhint: {advice}");
        notes.push(format!(
            "it has no clear class scores, so it gives no labels; for those, {advice}"
        ));
        return Ok(OutputSpec::default());
    };

    let rows = &samples[name];
    if form.is_logits()
        && matches!(form::proven(graph, name), Meaning::Scores(proven) if !proven.is_logits())
    {
        bail!("`{name}` holds probabilities, not logits\nhint: leave out `--form`");
    }
    ensure!(
        form.is_logits() || form::are_shares(rows),
        "`{name}` has values outside 0 to 1\nhint: pass `--form logits` or `--form tag-logits`"
    );
    ensure!(form.is_tags() || args.threshold.is_none(), "`--threshold` is only for a tagger");
    if form == Form::Logits && args.form.is_none() {
        notes.push(format!(
            "taking `{name}` as logits, with one class for each photo; if a photo can have \
             several tags, pass `--form tag-logits`"
        ));
    }
    let (classes, threshold) = (rows[0].len(), args.threshold);
    Ok(OutputSpec { name: name.clone(), classes, form, threshold, labels: None })
}

pub fn others(
    session: &Session,
    scores: &OutputSpec,
    args: &Args,
    notes: &mut Vec<String>,
) -> Result<Vec<TensorSpec>> {
    let only = args.output.as_deref().filter(|_| scores.is_absent());
    if let Some(only) = only {
        let names = Vec::from_iter(session.outputs().iter().map(|outlet| outlet.name()));
        ensure!(names.contains(&only), "it has no output `{only}`\nhint: pass one of {names:?}");
    }
    let is_served = |name: &str| name != scores.name && only.is_none_or(|only| only == name);
    let mut others = Vec::new();
    for outlet in session.outputs().iter().filter(|outlet| is_served(outlet.name())) {
        let (name, kind) = (outlet.name().to_owned(), outlet.dtype());
        match element(outlet).zip(kind.tensor_shape()) {
            Some((datatype, shape)) => {
                others.push(TensorSpec { name, datatype, shape: shape.to_vec() })
            }
            None => notes.push(format!("`{name}` is left out: the protocol cannot carry a {kind}")),
        }
    }
    Ok(others)
}

fn choose<'a>(
    graph: &Graph,
    samples: &'a Samples,
    flag: Option<FormFlag>,
) -> Option<(&'a String, Form)> {
    let clear = samples.iter().filter_map(|(name, rows)| match form::guess(graph, name, rows) {
        Meaning::Scores(form) => Some((name, form)),
        _ => None,
    });
    match (&clear.collect::<Vec<_>>()[..], flag) {
        (&[only], None) => Some(only),
        (&[(only, _)], Some(FormFlag::Scores(form))) => Some((only, form)),
        ([], Some(FormFlag::Scores(form))) if samples.len() == 1 => {
            samples.keys().next().zip(Some(form))
        }
        _ => None,
    }
}

fn sample(session: &mut Session, input: &InputSpec) -> ort::Result<Samples> {
    let (mut samples, mut random) = (Samples::new(), Pcg32::seed_from_u64(0));
    let [a, b, c] = input.shape;
    for _ in 0..SAMPLES {
        let noise: Vec<u8> = (0..a * b * c).map(|_| random.random()).collect();
        let (name, datatype, data) = (&*input.name, input.datatype, input.tensor(&noise));
        let image = InputTensor { name, datatype, shape: vec![1, a, b, c], data };
        for (name, value) in &session.run([value(&image)?])? {
            if let Ok((shape, row @ [_, ..])) = value.try_extract_tensor::<f32>()
                && **shape == [1, row.len() as i64]
            {
                samples.entry(name.into()).or_default().push(row.to_vec());
            }
        }
    }
    samples
        .retain(|_, rows| rows.iter().filter(|row| row.len() == rows[0].len()).count() == SAMPLES);
    Ok(samples)
}
