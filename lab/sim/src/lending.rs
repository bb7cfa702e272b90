//! A job on several lanes, as `service.serial_share` describes it.

use std::time::Duration;

use tailcut_core::Time;

use crate::events::Event;
use crate::world::World;

impl World<'_> {
    pub fn resize_inference(&mut self, server: usize, lane: usize, lanes: u8) {
        let (node, service) = (&mut self.servers[server], &self.workload.service);
        let Some(running) = &mut node.lanes[lane] else { return };
        // A piece that loses its core holds up all the others.
        let kept = (1.0 - self.settings.machines.stolen) * (1.0 - node.condition.starved);
        let speedup = service.speedup(lanes) * kept.powi(i32::from(lanes) - 1);
        let clock = node.clock.read(self.now - Time::ZERO);
        let left: Duration = running.progress.set_speedup(speedup, clock);
        let (job, result) = (running.number, running.result.clone());
        self.agenda.add(self.now + left, Event::Finished { server, lane, job, result });
    }
}
