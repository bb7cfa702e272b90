//! Known answers as a file.

use anyhow::{Context, Result, ensure};
use prost::Message;
use tailcut_core::Role;

use super::Outcome;
use crate::{Bundle, Output, Processor};

#[derive(Clone, PartialEq, Message)]
pub struct KnownAnswers {
    #[prost(string, tag = 1)]
    digest: String,
    #[prost(message, required, tag = 2)]
    recorder: Recorder,
    /// One for each probe.
    #[prost(message, repeated, tag = 3)]
    pub(super) answers: Vec<Known>,
    /// Servers of release 0.5 saturate unless this is set.
    #[prost(bool, tag = 4)]
    avoids_saturation: bool,
    /// No server may do without reproducing them. Releases before 0.6 promised less.
    #[prost(bool, tag = 5)]
    pub are_binding: bool,
    /// A hash of all that entered the model's steps on the probes, if it has steps.
    #[prost(fixed64, optional, tag = 6)]
    pub trace: Option<u64>,
    /// The model would have saturated where they were recorded, had that not been prevented.
    #[prost(bool, tag = 7)]
    pub would_saturate: bool,
    /// They were computed as the processor that the fleet's servers shared.
    #[prost(bool, tag = 9)]
    pub have_their_processor: bool,
    /// A hash of the model's arithmetic, if our own kernels run all of it. They then do so on any server
    /// that has these as its own answers.
    #[prost(fixed64, optional, tag = 10)]
    pub plan: Option<u64>,
    /// They were computed with the libraries of one of those servers.
    #[prost(bool, tag = 11)]
    pub have_their_libraries: bool,
}

#[derive(Clone, PartialEq, Message)]
struct Recorder {
    /// Its processor, libraries and threads, in words.
    #[prost(string, tag = 1)]
    platform: String,
    /// Its int8 sums could overflow, as before release 0.6 on AVX2 without VNNI.
    #[prost(bool, tag = 2)]
    saturates: bool,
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
    /// It has no output because of a time limit or a random draw, and not because of its arithmetic.
    #[prost(bool, tag = 5)]
    pub(super) is_excused: bool,
}

impl Known {
    pub fn new(bundle: &Bundle, role: Role, outcome: &Outcome) -> Self {
        match outcome {
            Outcome::Gives(Output { scores, others }) => Self {
                has_output: true,
                scores: scores.to_vec(),
                others: others.as_deref().map(Vec::from),
                ..Self::default()
            },
            Outcome::Varies => Self { is_excused: bundle.graph(role).is_random, ..Self::default() },
            Outcome::Overruns => Self { is_excused: true, ..Self::default() },
            Outcome::Fails => Self::default(),
        }
    }

    pub fn output(&self) -> Option<Output> {
        let others = self.others.as_deref().map(Into::into);
        self.has_output.then(|| Output { scores: self.scores[..].into(), others })
    }
}

impl KnownAnswers {
    /// They have no trace yet.
    pub fn new(bundle: &Bundle, platform: String, answers: Vec<Known>) -> Self {
        Self {
            digest: bundle.digest_hex().into(),
            recorder: Recorder { platform, saturates: false },
            answers,
            avoids_saturation: bundle.graph(Role::Model).rounds_coarsely,
            are_binding: true,
            trace: None,
            would_saturate: false,
            plan: None,
            have_their_processor: false,
            have_their_libraries: false,
        }
    }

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

    /// Whether they are the version's precedent.
    pub fn are_for_servers(&self) -> bool {
        self.have_their_processor && self.have_their_libraries
    }

    /// The one that they were computed as.
    pub fn processor(&self) -> Processor {
        Processor::of(&self.recorder.platform)
    }

    /// Whether a sound machine of this platform is sure to give the very same bits.
    pub fn are_from(&self, bundle: &Bundle, platform: &str) -> bool {
        self.recorder.platform == platform
            && bundle.roles().all(|role| !self.may_have_saturated(bundle, role))
    }

    pub(super) fn platform(&self) -> &str {
        &self.recorder.platform
    }

    pub(super) fn may_have_saturated(&self, bundle: &Bundle, role: Role) -> bool {
        self.recorder.saturates && bundle.graph(role).rounds_coarsely
    }
}
