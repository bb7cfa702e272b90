//! Outputs that are kept after they were sent, in case their frontend never passes them on.
//!
//! Each is handed out once, to whoever names its tag, and not after its query's deadline.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::api::PeerId;
use crate::protocol::{Keep, Tag};
use crate::{Digest, Time};

/// Thousands of outputs, where a 60 ms deadline needs tens. Beyond it the tenant that has the most
/// loses its oldest, so neither a flood nor long deadlines can crowd out another's fresh outputs.
pub const MOST_BYTES: usize = 8 << 20;
/// What an output counts as at least, which keeps the search for a tag short.
const LEAST_BYTES: usize = 1 << 10;
/// An expired output can no longer be collected. This is how soon it is freed as well.
const SWEEP_EVERY: Duration = Duration::from_millis(100);

struct Kept<O> {
    keep: Keep,
    bundle: Digest,
    output: O,
    bytes: usize,
}

pub struct Retained<O> {
    /// Oldest first.
    outputs: VecDeque<Kept<O>>,
    /// By owner.
    bytes: BTreeMap<u64, usize>,
    pub bytes_of: fn(&O) -> usize,
    /// Those who have asked for a job that has not ended yet.
    collectors: Vec<(Tag, PeerId)>,
    next_sweep: Time,
}

impl<O> Retained<O> {
    pub fn new() -> Self {
        Self {
            outputs: VecDeque::new(),
            bytes: BTreeMap::new(),
            bytes_of: size_of_val,
            collectors: Vec::new(),
            next_sweep: Time::ZERO,
        }
    }

    pub fn keep(&mut self, keep: Keep, bundle: Digest, output: O) {
        let bytes = (self.bytes_of)(&output).max(LEAST_BYTES);
        self.outputs.push_back(Kept { keep, bundle, output, bytes });
        *self.bytes.entry(keep.owner).or_default() += bytes;
        while self.bytes() > MOST_BYTES {
            let largest = self.bytes.iter().max_by_key(|&(_, bytes)| bytes).map(|(&it, _)| it);
            let oldest = self.outputs.iter().position(|kept| Some(kept.keep.owner) == largest);
            self.remove(oldest.expect("something has those bytes"));
        }
    }

    fn remove(&mut self, index: usize) -> Option<Kept<O>> {
        let kept = self.outputs.remove(index)?;
        self.bytes.entry(kept.keep.owner).and_modify(|bytes| *bytes -= kept.bytes);
        Some(kept)
    }

    fn retain(&mut self, is_wanted: impl Fn(&Kept<O>) -> bool) {
        self.outputs.retain(is_wanted);
        self.bytes.clear();
        for kept in &self.outputs {
            *self.bytes.entry(kept.keep.owner).or_default() += kept.bytes;
        }
    }

    pub fn take(&mut self, tag: Tag, now: Time) -> Option<(Digest, O)> {
        let kept = self.remove(self.outputs.iter().rposition(|kept| kept.keep.tag == tag)?)?;
        (now <= kept.keep.until).then_some((kept.bundle, kept.output))
    }

    /// Returns whether `peer` is the one that gets the job's output: it was the first to ask.
    pub fn reserve(&mut self, tag: Tag, peer: PeerId) -> bool {
        let first = self.collectors.iter().find(|(wanted, _)| *wanted == tag).map(|&(_, it)| it);
        if first.is_none() {
            self.collectors.push((tag, peer));
        }
        first.is_none_or(|first| first == peer)
    }

    pub fn take_collector(&mut self, tag: Tag) -> Option<PeerId> {
        let index = self.collectors.iter().position(|(wanted, _)| *wanted == tag)?;
        Some(self.collectors.swap_remove(index).1)
    }

    pub fn forget(&mut self, gone: PeerId) {
        self.collectors.retain(|&(_, peer)| peer != gone);
    }

    /// A version may have left service for being wrong, and then so may its last outputs be.
    pub fn keep_only(&mut self, bundles: &[Digest]) {
        self.retain(|kept| bundles.contains(&kept.bundle));
    }

    pub fn next_sweep(&self) -> Option<Time> {
        (!self.outputs.is_empty()).then_some(self.next_sweep)
    }

    pub fn sweep(&mut self, now: Time) {
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.retain(|kept| now <= kept.keep.until);
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.values().sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_outputs_leaves_another_tenants_in_place() {
        let (mut retained, until) = (Retained::new(), Time::ZERO + Duration::from_secs(1));
        retained.keep(Keep { tag: Tag([1; 16]), until, owner: 1 }, Digest([0; 32]), ());
        for _ in 0..MOST_BYTES / LEAST_BYTES {
            retained.keep(Keep { tag: Tag([2; 16]), until, owner: 2 }, Digest([0; 32]), ());
        }
        assert!(retained.take(Tag([1; 16]), Time::ZERO).is_some(), "it was pushed out");
        assert_eq!(retained.bytes(), MOST_BYTES - LEAST_BYTES);
    }
}
