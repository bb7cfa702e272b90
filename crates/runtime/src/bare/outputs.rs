//! What a model gives.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use ort::session::Session;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg32;
use tailcut_bundle::form::{self, Meaning};
use tailcut_bundle::manifest::{InputSpec, OutputSpec};
use tailcut_bundle::onnx::{FLOAT, FLOAT16, Graph};
use tailcut_bundle::others::TensorSpec;
use tailcut_bundle::{Form, InputTensor};

use super::FormFlag;
use super::config::{Config, Head, stated};
use crate::runtime::{element, value};

const SAMPLES: usize = 4;

/// A few rows of each output that has the type and shape of class scores.
type Samples = BTreeMap<String, Vec<Vec<f32>>>;

pub const NO_SCORES: &str = "it has no class scores\n\
    hint: if it has, name an output of shape [N, classes] with `--output`, and its `--form`. It \
    must hold floats, or 8 bits whose scale the graph gives";

#[derive(Debug, Default, PartialEq, clap::Args)]
#[group(skip)]
pub struct Flags {
    /// The output that holds the class scores, if several could. With `--form embedding`, the only
    /// one to serve
    #[arg(long, value_name = "NAME")]
    pub output: Option<String>,
    /// What that output means: logits, probabilities, tag-logits, tag-probabilities or embedding
    #[arg(long, value_parser = FormFlag::parse)]
    pub form: Option<FormFlag>,
    /// The probability at which a photo has a tag [default: 0.5]
    #[arg(long)]
    threshold: Option<f32>,
}

#[derive(serde::Serialize)]
pub struct Outputs {
    pub scores: OutputSpec,
    pub others: Vec<TensorSpec>,
    /// Why it may have class scores though none are taken, with a hint. Tensors need none, so that
    /// is an error only for those who want labels or a parity model.
    pub doubt: Option<String>,
}

pub fn read(
    session: &mut Session,
    graph: &Graph,
    input: &InputSpec,
    flags: &Flags,
    config: &Config,
    labels: Option<&Path>,
    notes: &mut Vec<String>,
) -> Result<Outputs> {
    let mut samples = sample(session, input).context("it fails on an image")?;
    samples.retain(|name, _| flags.output.as_ref().is_none_or(|wanted| wanted == name));
    let head = if flags.form.is_some() { None } else { stated(&config.head, "`--form`")? };
    let wants_scores = matches!(flags.form, Some(FormFlag::Scores(_)))
        || flags.output.is_some() && flags.form.is_none()
        || flags.threshold.is_some();
    let (mut scores, doubt) = match choose(graph, &samples, flags, head) {
        Ok(Some((name, form))) => {
            config.check_classes(samples[name][0].len())?;
            (checked(graph, name, &samples[name], form, flags.threshold)?, None)
        }
        Ok(None) if wants_scores => bail!("the flags are for class scores, and {NO_SCORES}"),
        Err(doubt) if wants_scores => bail!(doubt),
        none => (OutputSpec::default(), none.err()),
    };
    let OutputSpec { name, form, .. } = &scores;
    let is_settled = scores.is_absent()
        || *form != Form::Logits
        || flags.form.is_some()
        || config.shows_classifier(scores.classes, labels)
        || form::proven(graph, name) != Meaning::Unclear
        || form::cancel_out(&samples[name]);
    // Without photos there is neither `/classify` nor training, so nothing depends on it.
    scores.may_be_tags = !is_settled && !input.tensors_only;
    Ok(Outputs { others: others(session, &scores, flags, notes)?, scores, doubt })
}

/// Fails if the model shows the form to be wrong.
fn checked(
    graph: &Graph,
    name: &str,
    rows: &[Vec<f32>],
    form: Form,
    threshold: Option<f32>,
) -> Result<OutputSpec> {
    if form.is_logits()
        && matches!(form::proven(graph, name), Meaning::Scores(proven) if !proven.is_logits())
    {
        bail!("`{name}` holds probabilities, not logits\nhint: leave out `--form`");
    }
    ensure!(
        form.is_logits() || form::are_shares(rows) || rows.iter().flatten().any(|it| it.is_nan()),
        "`{name}` has values outside 0 to 1\nhint: pass `--form logits` or `--form tag-logits`"
    );
    ensure!(
        form.is_logits() || rows.iter().all(|row| form::is_one_choice(form, row)),
        "`{name}` adds up to more than 1, so it names several classes for a photo\n\
         hint: pass `--form tag-probabilities`"
    );
    ensure!(form.is_tags() || threshold.is_none(), "`--threshold` is only for a tagger");
    let scores = OutputSpec {
        name: name.into(),
        classes: rows[0].len(),
        form,
        threshold,
        ..OutputSpec::default()
    };
    scores.validate().map_err(|problem| anyhow!(problem))?;
    Ok(scores)
}

fn others(
    session: &Session,
    scores: &OutputSpec,
    flags: &Flags,
    notes: &mut Vec<String>,
) -> Result<Vec<TensorSpec>> {
    let only = flags.output.as_deref().filter(|_| scores.is_absent());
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

/// The class scores and their form, or the doubt about them. An output that is in doubt still
/// competes, since the one that is left need not be the scores.
fn choose<'a>(
    graph: &'a Graph,
    samples: &'a Samples,
    flags: &Flags,
    head: Option<Head>,
) -> Result<Option<(&'a String, Form)>, String> {
    let form = match flags.form {
        Some(FormFlag::Embedding) => return Ok(None),
        Some(FormFlag::Scores(form)) => Some(form),
        None => None,
    };
    let mut rivals =
        Vec::from_iter(samples.iter().map(|(name, rows)| (name, meaning(graph, name, rows, head))));
    let is_only_output = flags.output.is_some() || graph.outputs.len() == 1;
    rivals.retain(|rival| rival.1 != Meaning::Embedding || form.is_some() && is_only_output);
    // Scores may also be in an output whose type or shape keeps it from being sampled.
    let unsampled = graph.outputs.iter().filter(|port| {
        [FLOAT, FLOAT16].contains(&port.element())
            && !samples.contains_key(&port.name)
            && !form::is_named_as_vector(&port.name)
    });
    if let [(name, meaning)] = rivals[..]
        && !is_only_output
        && !form::is_named_as_scores(name)
        && meaning != Meaning::Scores(Form::Probabilities)
    {
        rivals.extend(unsampled.map(|port| (&port.name, Meaning::Unclear)));
    }
    match (&rivals[..], form) {
        ([], _) => Ok(None),
        (&[(name, _)], Some(form)) | (&[(name, Meaning::Scores(form))], None) => {
            Ok(Some((name, form)))
        }
        ([(name, _)], None) => Err(format!(
            "its file does not show what `{name}` means\n\
             hint: pass `--form`: `logits` or `probabilities` for one class a photo, `tag-logits` \
             or `tag-probabilities` for any number of tags, or `embedding` for anything else"
        )),
        _ => Err(format!(
            "any of {:?} could hold the class scores\n\
             hint: name the right one with `--output`, and pass `--form` for it",
            Vec::from_iter(rivals.iter().map(|rival| rival.0))
        )),
    }
}

/// By the graph, and by the configuration's `head` where the graph leaves it open.
fn meaning(graph: &Graph, name: &str, rows: &[Vec<f32>], head: Option<Head>) -> Meaning {
    let guess = form::guess(graph, name, rows);
    // transformers calls every head's output so.
    let is_raw = form::proven(graph, name) == Meaning::Unclear
        && (name == "logits" && guess != Meaning::Scores(Form::Probabilities)
            || guess == Meaning::Scores(Form::Logits));
    match (head, guess) {
        (Some(Head::Regression), _) => Meaning::Embedding,
        (Some(Head::Classes | Head::ImageNet | Head::ClassesOrTags), _)
            if is_raw && rows[0].len() > 1 =>
        {
            Meaning::Scores(Form::Logits)
        }
        (Some(Head::Tags), _) if is_raw => Meaning::Scores(Form::TagLogits),
        (Some(Head::Tags), Meaning::Scores(form)) if !form.is_tags() => Meaning::Unclear,
        _ => guess,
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
