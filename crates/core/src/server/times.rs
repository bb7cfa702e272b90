//! What this server's own hardware has taken so far, for each kind of job.

use std::time::Duration;

use crate::protocol::Sharing;
use crate::{Digest, Role, Scaling};

/// Beyond this many kinds, the one that ran longest ago is forgotten.
const MOST_KINDS: usize = 256;
/// Crowding is measured over about this many queries.
const CROWDING_WINDOW: f32 = 512.0;
/// The guess counts as much as this variance in the lanes in use does.
const GUESS_WEIGHT: f32 = 0.002;

pub type Kind = (Digest, Role);

#[derive(Default)]
pub struct RunTimes {
    /// The kind that ran last is last.
    kinds: Vec<Times>,
    /// Of the logarithms of the lanes in use and of the time taken, around each kind's own means.
    covariance: f32,
    variance: f32,
}

struct Times {
    kind: Kind,
    scaling: Scaling,
    /// Its time on one lane and the lanes in use, over its last few runs.
    usual: Duration,
    usual_log_lanes: f32,
    runs: f32,
    mean_log_lanes: f32,
    mean_log_time: f32,
}

impl RunTimes {
    /// A kind that has never run is taken to be like another, of its own bundle if there is one.
    pub fn usual(&self, kind: Kind) -> Duration {
        let find = |is_like: &dyn Fn(Kind) -> bool| self.kinds.iter().rfind(|it| is_like(it.kind));
        let known = find(&|it| it == kind).or_else(|| find(&|it| it.0 == kind.0));
        known.or(self.kinds.last()).map_or(Duration::ZERO, |times| times.usual)
    }

    pub fn scaling(&self, kind: Kind) -> Scaling {
        self.kinds.iter().rfind(|it| it.kind == kind).map_or_else(Scaling::default, |it| it.scaling)
    }

    /// What `time` on one lane comes to on so many.
    pub fn shared(&self, time: Duration, (kind, width): (Kind, u8)) -> Duration {
        if width == 1 { time } else { time.div_f32(self.scaling(kind).speedup(width)) }
    }

    /// The [usual](Self::usual) time of a job that started with this many lanes in use.
    pub fn expected(&self, kind: Kind, lanes: usize) -> Duration {
        let Some(times) = self.kinds.iter().rfind(|times| times.kind == kind) else {
            return self.usual(kind);
        };
        let crowded = (lanes as f32).ln() - times.usual_log_lanes;
        times.usual.mul_f32((self.crowding(0.0).clamp(0.0, 1.0) * crowded).exp())
    }

    /// `lanes` were in use as the job started, its own included.
    pub fn record(&mut self, kind: Kind, (ran, sharing): (Duration, Sharing), lanes: usize) {
        let mut scaling = self.scaling(kind);
        scaling.learn(sharing);
        let ran = scaling.on_one_lane(ran, sharing);
        let (log_lanes, log_time) = ((lanes as f32).ln(), ran.as_secs_f32().max(1e-6).ln());
        let mut times = match self.kinds.iter().rposition(|times| times.kind == kind) {
            Some(place) => self.kinds.remove(place),
            None => Times {
                kind,
                scaling,
                usual: ran,
                usual_log_lanes: log_lanes,
                runs: 0.0,
                mean_log_lanes: log_lanes,
                mean_log_time: log_time,
            },
        };
        times.scaling = scaling;
        // The caps keep one freeze from passing for a slower model.
        times.runs = (times.runs + 1.0).min(CROWDING_WINDOW);
        let window = (times.runs as u32).min(16);
        times.usual = (times.usual * (window - 1) + ran.min(times.usual * 5 / 4)) / window;
        times.usual_log_lanes += (log_lanes - times.usual_log_lanes) / window as f32;
        let (x, y) =
            (log_lanes - times.mean_log_lanes, (log_time - times.mean_log_time).clamp(-0.7, 0.7));
        times.mean_log_lanes += x / times.runs;
        times.mean_log_time += y / times.runs;
        if kind.1 == Role::Model {
            self.covariance += (x * y - self.covariance) / CROWDING_WINDOW;
            self.variance += (x * x - self.variance) / CROWDING_WINDOW;
        }
        if self.kinds.len() == MOST_KINDS {
            self.kinds.remove(0);
        }
        self.kinds.push(times);
    }

    /// By what share a query slows for each share of lanes in use. It is the `guess` until that has varied.
    pub fn crowding(&self, guess: f32) -> f32 {
        (self.covariance + GUESS_WEIGHT * guess) / (self.variance + GUESS_WEIGHT)
    }
}
