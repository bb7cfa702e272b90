//! What a model's file shows of the meaning of an output.

use std::collections::HashSet;

use crate::Form;
use crate::onnx::{Graph, Node};

const KEEP_MEANING: &[&str] = &[
    "Identity",
    "Cast",
    "Reshape",
    "Flatten",
    "Squeeze",
    "Unsqueeze",
    "Dropout",
    "QuantizeLinear",
    "DequantizeLinear",
];
const HIDDEN_LAYERS: &[&str] =
    &["Relu", "Clip", "Tanh", "LayerNormalization", "BatchNormalization"];
/// After these, a place in a row may stand for another thing in each photo.
const SELECTING: &[&str] = &["NonMaxSuppression", "NonZero", "Compress", "TopK", "Unique"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meaning {
    Scores(Form),
    Embedding,
    Unclear,
}

/// `rows` are a few of the output's, all of one width.
pub fn guess(graph: &Graph, name: &str, rows: &[Vec<f32>]) -> Meaning {
    match by_its_looks(graph, name, rows) {
        Meaning::Scores(_) if is_selected(graph, name) => Meaning::Unclear,
        meaning => meaning,
    }
}

fn by_its_looks(graph: &Graph, name: &str, rows: &[Vec<f32>]) -> Meaning {
    let (proven, width) = (proven(graph, name), rows[0].len());
    match proven {
        Meaning::Scores(form) if !rows.iter().all(|row| is_one_choice(form, row)) => {
            Meaning::Unclear
        }
        Meaning::Scores(form) if !form.is_tags() && width > 1 => proven,
        _ if is_named(name, &["box", "coord", "keypoint", "regress"]) => Meaning::Embedding,
        Meaning::Scores(Form::TagProbabilities) if is_named_as_vector(name) => Meaning::Unclear,
        Meaning::Scores(Form::TagProbabilities) => proven,
        _ if width == 1 => Meaning::Embedding,
        Meaning::Scores(_) | Meaning::Embedding => proven,
        _ if is_named_as_vector(name) => Meaning::Embedding,
        _ if are_shares(rows) && rows.iter().all(|row| adds_up_to_one(row)) => {
            Meaning::Scores(Form::Probabilities)
        }
        // Embeddings come in widths such as 128 and 768, and classes seldom do.
        _ if width % 16 == 0 && !is_named(name, &["logit", "class"])
            || source(graph, name, &[])
                .is_some_and(|last| HIDDEN_LAYERS.contains(&&*last.operator))
            || is_named(name, &["tag", "multi", "attr", "prob"])
            || are_shares(rows) && rows.iter().flatten().any(|&score| score != 0.0) =>
        {
            Meaning::Unclear
        }
        _ => Meaning::Scores(Form::Logits),
    }
}

/// What the last operator to give the output its meaning proves.
pub fn proven(graph: &Graph, name: &str) -> Meaning {
    let Some(last) = source(graph, name, &[]) else { return Meaning::Unclear };
    let is_a_length = |name: &String| {
        source(graph, name, &["Expand", "Clip", "Max", "Add"]).is_some_and(|node| {
            ["ReduceL2", "Sqrt", "Pow", "Reciprocal"].contains(&&*node.operator)
        })
    };
    match last.operator.trim_start_matches("QLinear") {
        "Softmax" => Meaning::Scores(Form::Probabilities),
        "LogSoftmax" => Meaning::Scores(Form::Logits),
        "Sigmoid" | "HardSigmoid" => Meaning::Scores(Form::TagProbabilities),
        "LpNormalization" => Meaning::Embedding,
        "Div" | "Mul" if last.inputs.get(1).is_some_and(is_a_length) => Meaning::Embedding,
        _ => Meaning::Unclear,
    }
}

pub fn is_named_as_vector(name: &str) -> bool {
    is_named(name, &["embed", "feat", "latent", "hidden", "vector", "descriptor", "pooler"])
}

pub fn is_named_as_scores(name: &str) -> bool {
    is_named(name, &["logit", "score", "class", "prob", "tag"])
}

/// False for a row that holds several softmaxes side by side. One that is rounded to 8 bits may add
/// up to a little more than 1, or to much less.
pub fn is_one_choice(form: Form, row: &[f32]) -> bool {
    let share = |&score: &f32| if form.is_logits() { score.exp() } else { score };
    let total: f32 = row.iter().map(share).sum();
    form.is_tags() || total < 1.5 || total.is_nan()
}

/// Whether its values may have been picked for each photo, as a detector's are.
fn is_selected(graph: &Graph, name: &str) -> bool {
    let mut sources = HashSet::from([name]);
    for node in graph.nodes.iter().rev() {
        if node.outputs.iter().any(|output| sources.contains(&**output)) {
            if SELECTING.contains(&&*node.operator) {
                return true;
            }
            // A layer with weights gives each place a meaning of its own again.
            if !["Gemm", "MatMul", "Conv"].iter().any(|layer| node.operator.contains(layer)) {
                sources.extend(node.inputs.iter().map(String::as_str));
            }
        }
    }
    false
}

/// Whether each row adds up to 0, as gradient descent through a softmax leaves logits. Tags that are
/// decided one by one do not cancel out.
pub fn cancel_out(rows: &[Vec<f32>]) -> bool {
    rows.iter().all(|row| {
        let length = row.iter().map(|score| score * score).sum::<f32>().sqrt();
        length.is_finite() && row.iter().sum::<f32>().abs() < 2e-3 * length
    })
}

pub fn are_shares(rows: &[Vec<f32>]) -> bool {
    rows.iter().flatten().all(|score| (0.0..=1.001).contains(score))
}

fn adds_up_to_one(row: &[f32]) -> bool {
    (row.iter().sum::<f32>() - 1.0).abs() <= 1e-3
}

fn is_named(name: &str, words: &[&str]) -> bool {
    words.iter().any(|word| name.to_lowercase().contains(word))
}

/// The node that made a value, looking through those that keep its meaning and those in `skipping`.
fn source<'a>(graph: &'a Graph, mut name: &'a str, skipping: &[&str]) -> Option<&'a Node> {
    // Each node comes after those that it reads from, so one pass backwards follows the chain.
    for node in graph.nodes.iter().rev() {
        if node.outputs.iter().any(|output| output == name) {
            if !KEEP_MEANING.iter().chain(skipping).any(|&skipped| skipped == node.operator) {
                return Some(node);
            }
            name = node.inputs.first()?;
        }
    }
    None
}
