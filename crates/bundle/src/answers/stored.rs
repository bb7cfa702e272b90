//! Known answers as a file.

use anyhow::{Context, Result, ensure};
use prost::Message;

use crate::{Bundle, NumericClass, Output};

#[derive(Clone, PartialEq, Message)]
pub struct KnownAnswers {
    #[prost(string, tag = 1)]
    pub digest: String,
    /// Of the process that recorded them.
    #[prost(message, required, tag = 2)]
    pub class: NumericClass,
    /// One for each probe.
    #[prost(message, repeated, tag = 3)]
    pub answers: Vec<Known>,
    /// The model could saturate, and did not where it was first deployed, so it does on no server.
    #[prost(bool, tag = 4)]
    pub avoids_saturation: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct Known {
    /// If not, the probe gave no output, or another each time.
    #[prost(bool, tag = 1)]
    has_output: bool,
    #[prost(float, repeated, tag = 2)]
    scores: Vec<f32>,
    #[prost(bytes = "vec", optional, tag = 3)]
    others: Option<Vec<u8>>,
    /// The [distance](tailcut_core::Code::distance) that the output moves when each pixel moves by
    /// one level.
    #[prost(float, tag = 4)]
    pub sensitivity: f32,
}

impl Known {
    pub fn new(Output { scores, others }: &Output, sensitivity: f32) -> Self {
        let others = others.as_deref().map(Vec::from);
        Self { has_output: true, scores: scores.to_vec(), others, sensitivity }
    }

    pub fn output(&self) -> Option<Output> {
        let others = self.others.as_deref().map(Into::into);
        self.has_output.then(|| Output { scores: self.scores[..].into(), others })
    }
}

impl KnownAnswers {
    pub fn to_bytes(&self) -> Vec<u8> {
        self.encode_to_vec()
    }

    pub fn from_bytes(bundle: &Bundle, bytes: &[u8]) -> Result<Self> {
        let known = Self::decode(bytes).context("its known answers cannot be read")?;
        ensure!(
            known.digest == bundle.digest_hex()
                && known.answers.len() == super::probes(bundle).count(),
            "its known answers are those of another bundle"
        );
        Ok(known)
    }

    /// Whether the model itself gave any output twice, so that servers can be held to it.
    pub fn cover_the_model(&self) -> bool {
        self.answers[..super::COUNT].iter().any(|it| it.has_output)
    }
}
