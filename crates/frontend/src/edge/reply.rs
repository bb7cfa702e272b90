//! The outcome of each row of a batch, and the marks that tell a client what it got.

use std::borrow::Cow;
use std::sync::Arc;

use tailcut_bundle::Bundle;
use tailcut_core::frontend::Refusal;

use super::batch::Batch;
use super::error::{Error, Reason};
use crate::dispatch::{Prediction, Reconstructed};

type Row = Result<Prediction, Refusal>;

pub struct Reply {
    pub bundle: Arc<Bundle>,
    pub id: Option<Arc<str>>,
    rows: Vec<Row>,
}

/// The protocol allows only scalars, so the marks of several rows are joined by commas.
#[derive(serde::Serialize)]
#[serde(untagged)]
pub enum Parameter<'a> {
    Text(Cow<'a, str>),
    Number(f32),
}

impl Reply {
    /// A refused row refuses the whole request unless the client allowed otherwise: one that
    /// takes the argmax of every row would read a row of NaN as class 0, which is a guess.
    pub fn new(batch: Batch, rows: Vec<Row>) -> Result<Self, Error> {
        let refusals = || rows.iter().filter_map(|row| row.as_ref().err());
        match refusals().next() {
            Some(&refusal) if refusals().count() == rows.len() => Err(refusal.into()),
            Some(&refusal) if !batch.options.allow_partial => {
                let advice = format!(
                    "{} of {} rows were refused: {refusal}. Set the parameter `allow_partial` \
                     to get the other rows",
                    refusals().count(),
                    rows.len()
                );
                Err(Error::new(Reason::Refused(refusal), advice))
            }
            _ => Ok(Self { bundle: batch.bundle, id: batch.id, rows }),
        }
    }

    pub fn shape(&self) -> [usize; 2] {
        [self.rows.len(), self.bundle.manifest().output.classes]
    }

    /// All rows end to end, with NaN in those that were refused.
    pub fn scores(&self) -> impl Iterator<Item = f32> {
        let [_, classes] = self.shape();
        self.rows.iter().flat_map(move |row| {
            let scores = row.as_ref().map_or(&[][..], |prediction| &prediction.scores);
            scores.iter().copied().chain(std::iter::repeat(f32::NAN)).take(classes)
        })
    }

    pub fn append_raw_scores(&self, buffer: &mut Vec<u8>) {
        buffer.reserve(self.shape().iter().product::<usize>() * size_of::<f32>());
        self.scores().for_each(|score| buffer.extend_from_slice(&score.to_le_bytes()));
    }

    /// The weakest kind among the rows.
    pub fn kind(&self) -> &'static str {
        if self.rows.iter().any(Result::is_err) {
            "partial"
        } else if self.least_confident().is_some() {
            "reconstructed"
        } else {
            "exact"
        }
    }

    pub fn least_confident(&self) -> Option<&Reconstructed> {
        let all = self.rows.iter().filter_map(reconstruction);
        all.min_by(|a, b| a.confidence.total_cmp(&b.confidence))
    }

    pub fn parameters(&self) -> Vec<(&'static str, Parameter<'_>)> {
        let mut parameters = vec![
            ("kind", Parameter::Text(self.kind().into())),
            // kserve's HTTP client drops the response's own `model_version`.
            ("version", Parameter::Text(self.bundle.manifest().version.as_str().into())),
            // A version's name is only as lasting as the store. This names the weights themselves.
            ("digest", Parameter::Text(self.bundle.digest_hex().into())),
        ];
        if self.rows.len() > 1 || self.kind() != "exact" {
            parameters.push(("row_kinds", self.by_row(|row| Some(row_kind(row)))));
        }
        if let Some(Reconstructed { group, confidence }) = self.least_confident() {
            parameters.extend([
                ("group", Parameter::Text(group.into())),
                ("confidence", Parameter::Number(*confidence)),
                ("row_groups", self.by_row(|row| Some(&reconstruction(row)?.group))),
                ("row_confidences", self.by_row(|row| Some(reconstruction(row)?.confidence))),
            ]);
        }
        if self.rows.iter().any(Result::is_err) {
            parameters.push(("row_reasons", self.by_row(|row| Some(row.as_ref().err()?.reason()))));
        }
        parameters
    }

    fn by_row<'a, T: ToString>(&'a self, mark: impl Fn(&'a Row) -> Option<T>) -> Parameter<'a> {
        let text = |row| mark(row).map(|mark| mark.to_string()).unwrap_or_default();
        Parameter::Text(self.rows.iter().map(text).collect::<Vec<_>>().join(",").into())
    }
}

fn reconstruction(row: &Row) -> Option<&Reconstructed> {
    row.as_ref().ok()?.reconstructed.as_ref()
}

fn row_kind(row: &Row) -> &'static str {
    match row {
        Ok(Prediction { reconstructed: None, .. }) => "exact",
        Ok(_) => "reconstructed",
        Err(_) => "refused",
    }
}
