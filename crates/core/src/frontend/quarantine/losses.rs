//! The servers that were lost while they had one input, and what that proves about it.
//!
//! Whatever shared both servers with a poison has the same record as the poison, and so has whatever
//! was on two servers that failed together. So two losses prove nothing, and only a trial does.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use super::Exposure;
use crate::Time;
use crate::frontend::LinkId;
use crate::frontend::servers::{Place, Servers};

/// A server that we stopped waiting for may only have been slow. It has ended the job by this time.
const ENDED_AFTER: Duration = Duration::from_secs(5);
/// A server that was lost may never be back. After this long, another may take its place.
pub const WAITED_FOR: Duration = Duration::from_secs(600);

/// How a job ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Answered,
    /// The model raised an error or gave NaN, and its server goes on.
    Failed {
        is_sure: bool,
    },
    /// The model crashed or hung, and its server lived to show it.
    Lost,
    /// We stopped waiting for it, long after its deadline.
    Overdue,
    /// Its whole server died.
    Vanished,
    /// It says nothing about the input.
    Other,
}

impl Ending {
    pub fn is_loss(self) -> bool {
        matches!(self, Self::Lost | Self::Overdue | Self::Vanished)
    }
}

struct Loss {
    job: Exposure,
    server: Arc<str>,
    at: Time,
    ending: Ending,
    /// More servers died just then than one input can have killed.
    in_outage: bool,
}

#[derive(Default)]
pub struct Losses(Vec<Loss>);

impl Losses {
    pub fn add(&mut self, job: Exposure, server: Arc<str>, ending: Ending, at: Time) {
        // The same server may have had it several times over.
        let is_known = |it: &Loss| it.job.place.link == job.place.link && it.at >= job.sent_at;
        if !self.0.iter().any(is_known) {
            self.0.push(Loss { job, server, at, ending, in_outage: false });
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn latest(&self) -> Option<Time> {
        self.0.last().map(|loss| loss.at)
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.0.iter().map(|loss| loss.job.place)
    }

    /// A server that lives to report the loss had started the trial. One that dies may have been dying
    /// already, so that takes two.
    pub fn is_poison(&self) -> bool {
        let mut trials = self.0.iter().filter(|loss| loss.job.is_trial);
        trials
            .next()
            .is_some_and(|first| first.ending != Ending::Vanished || trials.next().is_some())
    }

    pub fn deaths_since(&self, time: Time) -> usize {
        self.0.iter().filter(|loss| loss.ending == Ending::Vanished && loss.at >= time).count()
    }

    /// Where it may have its trial now.
    pub fn trial_servers(&self, servers: &Servers, now: Time) -> SmallVec<[LinkId; 2]> {
        if self.is_poison() {
            return SmallVec::new();
        }
        let has_ended =
            |loss: &&Loss| loss.ending != Ending::Overdue || now >= loss.at + ENDED_AFTER;
        let any_will_do = self.0.iter().any(|loss| loss.in_outage)
            || self.latest().is_some_and(|at| now >= at + WAITED_FOR);
        let is_victim = |name: &str| self.0.iter().filter(has_ended).any(|it| *it.server == *name);
        let suitable = servers.healthy().filter(|(_, it)| any_will_do || is_victim(&it.name));
        suitable.map(|(link, _)| link).collect()
    }

    pub fn note_outage(&mut self, since: Time) {
        for loss in &mut self.0 {
            loss.in_outage |= loss.ending == Ending::Vanished && loss.at >= since;
        }
    }

    /// The model, or the parity model, has answered it.
    pub fn clear(&mut self, is_parity: bool) {
        self.0.retain(|loss| loss.job.is_parity != is_parity);
    }

    /// For an input that the model has answered, and so has no trial that could win its seat back.
    pub fn forgive_old_deaths(&mut self, now: Time) {
        self.0.retain(|loss| loss.ending != Ending::Vanished || now < loss.at + WAITED_FOR);
    }
}
