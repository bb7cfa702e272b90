//! CPU that a shared host or a neighbour takes. Each lane and each node's own thread loses it by
//! itself, in bursts.

use std::time::Duration;

use rand::Rng;
use rand_distr::{Exp1, StandardNormal};
use tailcut_workload::Node;

use crate::events::Event;
use crate::world::World;

/// A burst's length is lognormal. Journal 3831 has the fit.
const MEDIAN_BURST_S: f64 = 0.002;
const SIGMA: f64 = 1.0;

/// Draws how long a thread runs, and how long it then waits for its core.
fn run_and_wait(share: f64, rng: &mut impl Rng) -> Option<[Duration; 2]> {
    (share > 0.0).then(|| {
        let mean_run = (SIGMA * SIGMA / 2.0).exp() * (1.0 - share) / share;
        let run = mean_run * rng.sample::<f64, _>(Exp1);
        let wait = (SIGMA * rng.sample::<f64, _>(StandardNormal)).exp();
        [run, wait].map(|it| Duration::from_secs_f64((it * MEDIAN_BURST_S).min(1e6)))
    })
}

impl World<'_> {
    fn share_stolen(&mut self, node: Node) -> f64 {
        1.0 - (1.0 - self.settings.machines.stolen) * (1.0 - self.condition(node).starved)
    }

    /// How long a lane waits for its core in so much `work`.
    pub fn stolen_from(&mut self, node: Node, mut work: Duration) -> Duration {
        let (share, mut stolen) = (self.share_stolen(node), Duration::ZERO);
        while let Some([run, wait]) =
            run_and_wait(share, &mut self.rng).filter(|[run, _]| *run < work)
        {
            (work, stolen) = (work - run, stolen + wait);
        }
        stolen
    }

    /// Puts the next burst of the node's own thread on the agenda, unless one is there.
    pub fn plan_theft(&mut self, node: Node) {
        let planned_until = self.condition(node).theft_ends;
        if self.now >= planned_until
            && let Some([run, wait]) = run_and_wait(self.share_stolen(node), &mut self.pauses_rng)
        {
            self.condition(node).theft_ends = self.now + run + wait;
            self.agenda.add(self.now + run, Event::Steal(node));
            self.agenda.add(self.now + run + wait, Event::GiveBack(node));
        }
    }
}
