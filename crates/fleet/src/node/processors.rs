//! One kind of processor for each model that computes in 8 or 16 bits.
//!
//! Sound processors of two kinds give such a model scores that are up to 0.18 apart, and both cannot be
//! exact. Every frontend chooses from the same members, and so chooses alike.

use std::collections::BTreeMap;

use crate::records::Member;

/// What the runtime chooses its integer kernels by. Unlike a numeric class, no upgrade changes it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kind<'a> {
    has_vnni: bool,
    has_avx2: bool,
    architecture: &'a str,
    provider: &'a str,
}

impl<'a> Kind<'a> {
    /// `None` if the server does not say, or its operator has allowed differences.
    fn of(server: &'a Member) -> Option<Self> {
        let class = server.class.as_deref().filter(|it| !it.contains("; tolerance "))?;
        let (architecture, sets) = class.split(';').next()?.split_once(' ')?;
        let mut devices = class.rsplit("; ").filter_map(|it| it.split_once(" x"));
        let (provider, _) = devices.find(|(_, threads)| threads.parse::<u16>().is_ok())?;
        let [has_vnni, has_avx2] = ["vnni", "avx2"].map(|set| sets.contains(set));
        Some(Self { has_vnni, has_avx2, architecture, provider })
    }
}

/// Those of a model's servers that are not of the commonest kind, with how many kinds go before theirs.
pub fn minority<'a>(servers: Vec<&'a Member>) -> Vec<(&'a Member, usize)> {
    let mut counts = BTreeMap::<Kind<'a>, usize>::new();
    for kind in servers.iter().filter_map(|it| Kind::of(it)) {
        *counts.entry(kind).or_default() += 1;
    }
    let rank = |own| counts.iter().filter(|&(&kind, &n)| (n, kind) > (counts[&own], own)).count();
    let ranked = servers.into_iter().filter_map(|it| Some((it, rank(Kind::of(it)?))));
    ranked.filter(|it| it.1 > 0).collect()
}
