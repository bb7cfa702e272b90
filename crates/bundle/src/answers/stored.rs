//! Known answers as a file.

use anyhow::{Context, Result, ensure};
use prost::Message;
use tailcut_core::Role;

use super::{Method, Outcome};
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
    pub(super) avoids_saturation: bool,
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
    /// They were computed with the libraries and the threads that some of those servers have.
    #[prost(bool, tag = 11)]
    pub have_their_libraries: bool,
    /// Neither is set by release 0.6. See [`Self::method`].
    #[prost(bool, tag = 12)]
    is_optimised_once: bool,
    #[prost(bool, tag = 13)]
    has_saturated: bool,
    /// Whether release 0.6 is [shut out](Self::shut_out_release_0_6), and the trace if so.
    #[prost(bool, tag = 14)]
    pub differ_in_0_6: bool,
    #[prost(fixed64, optional, tag = 15)]
    hidden_trace: Option<u64>,
    /// The name that `--compute-as` gave, if they were recorded with it.
    #[prost(string, optional, tag = 16)]
    pub compute_as: Option<String>,
    /// How many of the version's went before. Each has its own precedent, even if their bits are the same.
    #[prost(uint32, tag = 17)]
    pub serial: u32,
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
    /// The hint of a server that misses them by more than another processor can explain.
    pub const ONE_IS_FAULTY: &str = "this machine or the one that recorded them is faulty: if other \
        servers load it, replace this one, and if none does, run `tailcut deploy` again on another";

    /// They have no trace yet.
    pub fn new(bundle: &Bundle, platform: String, answers: Vec<Known>) -> Self {
        Self {
            digest: bundle.digest_hex().into(),
            recorder: Recorder { platform, saturates: false },
            answers,
            avoids_saturation: bundle.graph(Role::Model).rounds_coarsely
                || bundle.graph(Role::Model).has_bytes,
            are_binding: true,
            is_optimised_once: bundle.method() == Method::OptimisedOnce,
            has_saturated: bundle.method() == Method::Saturating,
            ..Self::default()
        }
    }

    /// The one that they were computed by, if they are binding.
    pub fn method(&self) -> Method {
        match (self.is_optimised_once, self.has_saturated) {
            (true, _) => Method::OptimisedOnce,
            (_, true) => Method::Saturating,
            _ => Method::OptimisedTwice,
        }
    }

    /// For a model of which release 0.6 makes another, even if no probe shows it. Its servers compare
    /// their trace on any platform but the recorder's, so they are given one of each that none has.
    pub fn shut_out_release_0_6(&mut self) {
        self.recorder.platform += Method::MARK;
        (self.differ_in_0_6, self.hidden_trace) = (true, self.trace.replace(0));
    }

    pub(super) fn true_trace(&self) -> Option<u64> {
        if self.differ_in_0_6 { self.hidden_trace } else { self.trace }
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
        self.platform() == platform
            && bundle.roles().all(|role| !self.may_have_saturated(bundle, role))
    }

    pub(super) fn platform(&self) -> &str {
        self.recorder.platform.trim_end_matches(Method::MARK)
    }

    pub(super) fn may_have_saturated(&self, bundle: &Bundle, role: Role) -> bool {
        self.recorder.saturates && bundle.graph(role).rounds_coarsely
    }
}
