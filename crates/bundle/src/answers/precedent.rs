//! The code that all the servers of a version compute it with (journal 4150).

use std::collections::BTreeMap;
use std::mem::replace;
use std::num::NonZeroUsize;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tailcut_core::Role;

use super::{KnownAnswers, Method};
use crate::{Bundle, Processor};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Precedent {
    pub processor: Processor,
    /// The releases of ONNX Runtime and the C library, in words. Release 0.6 did not store them.
    pub libraries: Option<String>,
    /// In each inference. More than one may add in another order. Release 0.6 did not store them.
    pub threads: Option<NonZeroUsize>,
    /// See [`KnownAnswers::plan`]. Release 0.6 has another meaning for a `plan`.
    #[serde(rename = "kernels")]
    plan: Option<u64>,
    /// It counts only if the known answers are not binding.
    #[serde(default = "of_release_0_6")]
    pub method: Method,
    /// Release 0.6 would make another model of the file, and does not read the `method`.
    #[serde(skip)]
    differs_in_0_6: bool,
    /// Only in the store, and only then. The `processor` there is one that no server of 0.6 has.
    #[serde(skip_serializing_if = "Option::is_none")]
    hidden_processor: Option<Processor>,
    /// The store does not hold it yet, so no query may be answered by it.
    #[serde(skip)]
    pub is_proposal: bool,
}

impl Serialize for Precedent {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut stored = self.clone();
        let hide = || replace(&mut stored.processor, Processor::of("release-0.7"));
        stored.hidden_processor = self.differs_in_0_6.then(hide);
        Self::serialize(&stored, serializer)
    }
}

impl<'de> Deserialize<'de> for Precedent {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut stored = Self::deserialize(deserializer)?;
        if let Some(processor) = stored.hidden_processor.take() {
            (stored.processor, stored.differs_in_0_6) = (processor, true);
        }
        Ok(stored)
    }
}

/// Only the CPU's count. Any other device is held to the CPU's outputs on one thread.
fn threads(platform: &str) -> NonZeroUsize {
    let count = platform.split("; ").find_map(|it| it.strip_prefix("Cpu x")?.parse().ok());
    count.unwrap_or(NonZeroUsize::MIN)
}

/// The runtime's own operators for attention size their blocks by the cache.
pub fn cache_decides(bundle: &Bundle) -> bool {
    bundle.graph(Role::Model).is_opaque
}

/// The parts of a platform that name its libraries, and its cache if that decides too.
pub fn deciding_libraries(platform: &str, cache_decides: bool) -> String {
    let cache = cache_decides.then_some("L2");
    let decides =
        |part: &&str| ["glibc", "ORT"].iter().chain(&cache).any(|it| part.starts_with(it));
    Vec::from_iter(platform.split("; ").filter(decides)).join("; ")
}

fn of_release_0_6() -> Method {
    Method::OptimisedTwice
}

impl Precedent {
    pub fn of(bundle: &Bundle, answers: &KnownAnswers) -> Self {
        let (plan, method) = (answers.plan, answers.method());
        let differs_in_0_6 = answers.differ_in_0_6 || method == Method::Saturating;
        Self { plan, method, differs_in_0_6, ..Self::of_platform(bundle, answers.platform()) }
    }

    /// Of the runtime on a platform such as `x86_64 amd avx2; L2 512 KiB; glibc 2.36; ORT ...`.
    pub fn of_platform(bundle: &Bundle, platform: &str) -> Self {
        Self {
            processor: Processor::of(platform),
            libraries: Some(deciding_libraries(platform, cache_decides(bundle))),
            threads: Some(threads(platform)),
            plan: None,
            method: Method::default(),
            differs_in_0_6: false,
            hidden_processor: None,
            is_proposal: false,
        }
    }

    /// What a server of the `own` platform proposes, among all the model's `servers`. It follows any of an
    /// earlier release among those that are `serving` the version, or may yet, since they cannot change.
    /// If the version `predates_0_6` and none is in sight, they are taken to be machines like those that are.
    pub fn proposal(
        (bundle, predates_0_6): (&Bundle, bool),
        own: &str,
        servers: &[String],
        serving: &[String],
    ) -> Self {
        let of = |method| serving.iter().filter(move |it| Method::of_server(it) == method);
        let mut of_0_5 = Vec::from_iter(of(Method::Saturating).map(String::as_str));
        if of_0_5.is_empty() && predates_0_6 {
            of_0_5.extend(serving.iter().map(String::as_str).chain([own]));
        }
        let saturates = |platform: &str| {
            Processor::of(platform).can_saturate()
                && bundle.answers().is_none_or(|it| !it.avoids_saturation)
        };
        let of_0_6 = of(Method::OptimisedTwice).next();
        let method = if of_0_6.is_some() {
            Method::OptimisedTwice
        } else if !of_0_5.is_empty() && of_0_5.into_iter().all(saturates) {
            Method::Saturating
        } else {
            Method::OptimisedOnce
        };
        // The commonest, so that one odd server takes it from no other. Release 0.5's servers follow none.
        let libraries = |platform: &String| Self::of_platform(bundle, platform).libraries;
        let current = servers.iter().filter(|it| Method::of_server(it) == Method::OptimisedOnce);
        let mut counts = BTreeMap::<_, (usize, usize)>::new();
        current.for_each(|it| counts.entry(libraries(it)).or_default().0 += 1);
        of(Method::OptimisedOnce).for_each(|it| counts.entry(libraries(it)).or_default().1 += 1);
        let commonest = counts.into_iter().max_by_key(|it| it.1).and_then(|it| it.0);
        let others = Vec::from_iter(servers.iter().map(|it| Processor::of(it)));
        Self {
            processor: Processor::of(own).shared_with(&others),
            libraries: of_0_6.map_or(commonest, libraries),
            // Any server can do with one, even one with a backend.
            threads: servers
                .iter()
                .map(|it| threads(it))
                .reduce(|a, b| if a == b { a } else { NonZeroUsize::MIN }),
            plan: None,
            method,
            differs_in_0_6: false,
            hidden_processor: None,
            is_proposal: true,
        }
    }

    /// Whether a server that computes as `own` runs the same code on the model: the same runtime with
    /// the same instructions, or our own kernels from the same plan.
    pub fn allows(&self, own: &Self) -> bool {
        self.processor == own.processor
            && !self.has_other_libraries_than(own)
            && !self.has_other_threads_than(own)
            || self.plan.is_some() && self.plan == own.plan
    }

    pub fn has_other_threads_than(&self, own: &Self) -> bool {
        self.threads.is_some() && self.threads != own.threads
    }

    pub fn has_other_libraries_than(&self, own: &Self) -> bool {
        self.libraries.is_some() && self.libraries != own.libraries
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OF_0_5: &str = "; aligned inputs";

    fn platform(sets: &str, glibc: u8, release: &str) -> String {
        format!("x86_64 amd {sets}; L2 512 KiB; glibc {glibc}; ORT; Cpu x1{release}")
    }

    /// By the first of these servers.
    fn proposal(servers: &[String]) -> (Method, Option<String>) {
        let bundle = Bundle::open(concat!(env!("CARGO_MANIFEST_DIR"), "/../../demo/bundles/1"));
        let proposal =
            Precedent::proposal((&bundle.unwrap(), false), &servers[0], servers, servers);
        (proposal.method, proposal.libraries)
    }

    #[test]
    fn one_odd_server_does_not_propose_its_own_libraries() {
        let servers = [9, 1, 1].map(|glibc| platform("avx2", glibc, Method::MARK));
        assert_eq!(proposal(&servers), (Method::OptimisedOnce, Some("glibc 1; ORT".into())));
    }

    #[test]
    fn a_proposal_follows_the_servers_that_are_still_to_be_upgraded() {
        let (own, libraries) = (platform("avx2", 2, Method::MARK), |it: &str| Some(it.into()));
        let beside =
            |sets, release| proposal(&[own.clone(), own.clone(), platform(sets, 1, release)]);
        assert_eq!(beside("avx2", ""), (Method::OptimisedTwice, libraries("glibc 1; ORT")));
        assert_eq!(beside("avx2", OF_0_5), (Method::Saturating, libraries("glibc 2; ORT")));
        assert_eq!(beside("avx2 avxvnni", OF_0_5).0, Method::OptimisedOnce);
    }
}
