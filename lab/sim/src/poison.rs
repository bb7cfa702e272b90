//! One input that harms every server that runs it.

use std::time::Duration;

use tailcut_workload::{Change, Node};

use crate::world::{Event, World};

/// No workload has this many images.
pub const IMAGE: u32 = 0xffff;
/// A server's own limit on an inference.
const INFERENCE_TIMEOUT: Duration = Duration::from_secs(1);
const RESTARTED_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct Poison {
    pub harm: Harm,
    /// How often it is sent, to each frontend in turn.
    pub every: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// The model's process dies, and the server outlives it and names the input.
    CrashesModel,
    CrashesServer,
    /// The server goes on with its other lanes, names the input at its timeout, and exits later.
    Hangs,
    StallsThenKills,
}

impl World<'_> {
    pub fn send_poison(&mut self, turn: usize) {
        let Some(Poison { every, .. }) = self.settings.poison else { return };
        if self.elapsed() < self.workload.end() {
            self.send_query(turn % self.frontends.len(), IMAGE);
            self.agenda.add(self.now + every, Event::Poison(turn + 1));
        }
    }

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
