//! Our guess at a server's queue: its last report, and what we have sent since.

use std::time::Duration;

use crate::Time;
use crate::protocol::{Largest, Load, Opening, TenantSize};

/// How quickly a server's queue moves, and how old our news of it is.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    pub turn: Duration,
    pub round_trip: Duration,
}

/// What servers have lately reported, on average.
#[derive(Clone, Copy, Default)]
pub struct Reports {
    /// The share of them in which other frontends had jobs.
    pub shared: f32,
    /// For a query, but for queues that it could pass.
    pub wait: Duration,
}

impl Reports {
    const WINDOW: u32 = 64;

    pub fn note(&mut self, load: Load) {
        self.shared += (f32::from(load.others > 0) - self.shared) / Self::WINDOW as f32;
        let wait =
            load.opening.filter(|_| load.passing.is_none()).map_or(Duration::ZERO, |it| it.wait);
        self.wait = self.wait - self.wait / Self::WINDOW + wait / Self::WINDOW;
    }
}

/// When one more job would start, and how many could start with it.
#[derive(Clone, Copy, Default)]
pub struct Queue {
    opens: Time,
    room: u16,
    /// The jobs that wait for the batch that opens then.
    booked: u16,
}

impl Queue {
    pub fn reported(opening: Opening, lanes: u16, round_trip: Duration, now: Time) -> Self {
        let Opening { wait, room, is_batch } = opening;
        // A lane is that much nearer to opening by the time that a job of ours gets there.
        let wait = if is_batch { wait } else { wait.saturating_sub(round_trip) };
        Self { opens: now + wait, room, booked: lanes.saturating_sub(room) }
    }

    pub fn opens(&self) -> Time {
        self.opens
    }

    pub fn booked(&self) -> u16 {
        self.booked
    }

    /// On a server whose lanes work apart, one comes free every so often.
    pub fn add_to_lanes(&mut self, (width, lanes): (u8, u16), turn: Duration, now: Time) {
        self.room = self.room.saturating_sub(width.into());
        if let missing @ 1.. = u32::from(width).saturating_sub(self.room.into()) {
            self.opens = self.opens.max(now) + turn * missing / lanes.into();
        }
    }

    /// A server that runs one batch at a time starts the next as soon as any job waits for it.
    pub fn at(self, lanes: u16, turn: Duration, now: Time) -> Self {
        if now < self.opens || self.booked == 0 {
            return self;
        }
        Self { opens: self.opens + turn, room: lanes, booked: 0 }
    }

    pub fn add_to_batch(&mut self, lanes: u16, turn: Duration, now: Time) {
        let Self { opens, room, booked } = self.at(lanes, turn, now);
        *self = if now >= opens || room <= 1 {
            Self { opens: opens.max(now) + turn, room: lanes, booked: 0 }
        } else {
            Self { opens, room: room - 1, booked: booked + 1 }
        };
    }
}

/// The same for a job whose tenant is much smaller than the [largest](Largest) there.
#[derive(Clone, Copy, Default)]
pub struct QueueForSmall {
    largest: TenantSize,
    opens: Time,
    stoppable: u8,
}

impl QueueForSmall {
    pub fn reported(largest: Largest, round_trip: Duration, now: Time) -> Self {
        let Largest { size, wait, stoppable } = largest;
        Self { largest: size, opens: now + wait.saturating_sub(round_trip), stoppable }
    }

    /// We have sent a job. Past it, the first lane `opens` then, and later ones at every `gap`.
    pub fn add(
        &mut self,
        size: TenantSize,
        (opens, gap): (Time, Duration),
        can_stop: bool,
        now: Time,
    ) {
        if self.largest.dwarfs(size) {
            (self.opens, self.stoppable) =
                (self.opens.max(now) + gap, self.stoppable.saturating_sub(1));
        } else if size.millilanes > self.largest.millilanes {
            let opens = if self.largest.millilanes > 0 { self.opens } else { opens };
            *self = Self { largest: size, opens, stoppable: self.stoppable.max(can_stop.into()) };
        }
    }

    /// `None` if the tenant is not so small. Sooner than wait for longer than `most`, it has a job stopped.
    pub fn wait(&self, size: TenantSize, most: Duration, now: Time) -> Option<Duration> {
        let most = if self.stoppable > 0 { most } else { Duration::MAX };
        self.largest.dwarfs(size).then(|| (self.opens - now).min(most))
    }
}
