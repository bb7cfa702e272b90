//! The outcome of each row of a batch, and the marks that tell a client what it got.

use std::borrow::Cow;
use std::sync::Arc;

use tailcut_bundle::Bundle;
use tailcut_core::frontend::{Miss, Refusal};
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::memory::Lease;

use super::request::{Request, Target};
use super::selection::Source;
use super::tensors::Tensor;
use crate::dispatch::{Prediction, Reconstructed};

type Row = Result<Prediction, Reason>;

pub struct Reply {
    pub bundle: Arc<Bundle>,
    pub id: Option<Arc<str>>,
    pub tensors: Vec<Tensor>,
    /// The memory that was set aside for the outputs. The response keeps it until it is written.
    pub lease: Lease,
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
    pub fn new(
        request: Request,
        rows: Vec<Result<Prediction, Miss>>,
        lease: Lease,
    ) -> Result<Self, Error> {
        let Request { target: Target { bundle, .. }, id, options, selection, bad_files, .. } =
            request;
        let asked = || rows.iter().enumerate().filter(|(at, _)| !bad_files.contains_key(at));
        let refusals = || asked().filter_map(|(_, row)| row.as_ref().err());
        // Rows that crash their servers leave none for the others, and a proxy must not retry that.
        match refusals().min_by_key(|it| it.refusal == Refusal::Overloaded) {
            Some(&miss) if refusals().count() == asked().count() => return Err(miss.into()),
            Some(&Miss { refusal, cause }) if !options.allow_partial => {
                let advice = format!(
                    "{} of {} rows were refused: {refusal}. Set the parameter `allow_partial` \
                     to get the other rows",
                    refusals().count(),
                    rows.len()
                );
                return Err(Error::new(Reason::Refused(refusal), advice).because(cause));
            }
            _ => {}
        }
        let with_reason = |(at, row): (usize, Result<_, Miss>)| {
            row.map_err(|it| bad_files.get(&at).map_or(Reason::Refused(it.refusal), |it| it.reason))
        };
        let rows: Vec<Row> = rows.into_iter().enumerate().map(with_reason).collect();
        // A request that names another output is never given a reconstruction, so it loses none.
        let is_exact = !rows.iter().any(|row| reconstruction(row).is_some());
        let wanted = selection.outputs.iter().filter(|it| is_exact || it.source == Source::Scores);
        let outputs: Vec<_> = rows.iter().map(|row| Some(&row.as_ref().ok()?.scores)).collect();
        let tensors = wanted.map(|wanted| Tensor::new(&bundle, wanted, &outputs));
        Ok(Self { tensors: tensors.collect::<Result<_, _>>()?, bundle, id, lease, rows })
    }

    /// The scores of the first row that was answered.
    pub fn scores(&self) -> &[f32] {
        self.rows.iter().flatten().next().map_or(&[], |prediction| &prediction.scores)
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
            parameters.push(("row_reasons", self.by_row(|row| Some(row.as_ref().err()?.word()))));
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
