//! The jobs that servers hold of inputs that have had no answer yet.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::frontend::api::Tenant;
use crate::protocol::{JobId, LinkId};
use crate::{Fingerprint, Time};

/// An input in one job.
#[derive(Clone, Copy)]
pub struct Held {
    pub input: Fingerprint,
    pub tenant: Tenant,
    pub link: LinkId,
    pub job: JobId,
    pub sent_at: Time,
}

/// A job is here from when it is sent until it ends or earns a strike.
#[derive(Default)]
pub struct Takers(FxHashMap<Fingerprint, SmallVec<[Taker; 2]>>);

struct Taker {
    link: LinkId,
    job: JobId,
    /// When it will have been out for so long that other frontends should count it too.
    late_at: Time,
}

impl Takers {
    pub fn add(&mut self, Held { input, link, job, .. }: Held, late_at: Time) {
        self.0.entry(input).or_default().push(Taker { link, job, late_at });
    }

    /// Returns when the job was to count as late.
    pub fn remove(&mut self, held: Held) -> Option<Time> {
        let takers = self.0.get_mut(&held.input)?;
        let place = takers.iter().position(|it| (it.link, it.job) == (held.link, held.job))?;
        let taker = takers.swap_remove(place);
        if takers.is_empty() {
            self.0.remove(&held.input);
        }
        Some(taker.late_at)
    }

    pub fn clear(&mut self, input: Fingerprint) {
        self.0.remove(&input);
    }

    /// The parity model's jobs count once for each server. A group's parity has little choice of
    /// server, and one that is frozen must not pass for three.
    pub fn count(&self, input: Fingerprint) -> usize {
        let takers = self.0.get(&input).map_or(&[][..], SmallVec::as_slice);
        if !input.is_in_parity() {
            return takers.len();
        }
        let is_first = |&at: &usize| takers[..at].iter().all(|it| it.link != takers[at].link);
        (0..takers.len()).filter(is_first).count()
    }

    /// The inputs that have late jobs, with how many. Those that have been late longest come first.
    pub fn late(&self, now: Time, most: usize) -> Vec<(Fingerprint, u8)> {
        let mut late = Vec::from_iter(self.0.iter().filter_map(|(&input, takers)| {
            let times = takers.iter().map(|it| it.late_at).filter(|&at| at <= now);
            Some((times.clone().min()?, input, times.count().try_into().unwrap_or(u8::MAX)))
        }));
        late.sort_unstable();
        late.into_iter().take(most).map(|(_, input, count)| (input, count)).collect()
    }
}
