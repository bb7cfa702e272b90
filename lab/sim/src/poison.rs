//! One input that harms every server that runs it.

use std::time::Duration;

use tailcut_workload::{Change, Node};

use crate::events::Event;
use crate::settings::{Harm, Poison};
use crate::world::World;

/// A server's own limit on an inference.
const INFERENCE_TIMEOUT: Duration = Duration::from_secs(1);
const RESTARTED_AFTER: Duration = Duration::from_secs(1);

impl World<'_> {
    /// Returns how long its job takes to be reported lost, if its server lives that long.
    pub fn harm(&mut self, server: usize) -> Duration {
        let Some(Poison { harm, .. }) = self.settings.poison else { return Duration::ZERO };
        self.counters.poisonings.push(self.elapsed());
        let mut after = |wait, change| {
            self.agenda.add(self.now + wait, Event::Fault(Node::Server(server), change))
        };
        let dies_after = match harm {
            Harm::CrashesModel => return Duration::from_millis(5),
            Harm::CrashesServer => Duration::from_millis(5),
            Harm::Hangs => 2 * INFERENCE_TIMEOUT,
            Harm::StallsThenKills => {
                after(Duration::ZERO, Change::Pause);
                Duration::from_millis(1700)
            }
        };
        after(dies_after, Change::Kill);
        after(dies_after + RESTARTED_AFTER, Change::Restart { wipe: false });
        INFERENCE_TIMEOUT
    }
}
