use std::time::Duration;

use super::Held;
use crate::Time;

/// About how far back the usage figures look.
const USAGE_WINDOW: Duration = Duration::from_millis(100);

/// The inferences that are running, and what they say about when a lane will come free.
pub struct Lanes {
    slots: Vec<Option<Running>>,
    /// Whether they are the rows of one batch, so that none starts while another runs.
    batches: bool,
    /// A moving average of how long one inference takes here.
    usual_run: Duration,
    busy: Usage,
    extra: Usage,
    /// Spent on jobs that were not redundant.
    demand: Duration,
}

pub struct Running {
    pub job: Held,
    pub started: Time,
}

impl Lanes {
    pub fn new(count: u16, batches: bool) -> Self {
        Self {
            slots: (0..count).map(|_| None).collect(),
            batches,
            usual_run: Duration::ZERO,
            busy: Usage::default(),
            extra: Usage::default(),
            demand: Duration::ZERO,
        }
    }

    pub fn count(&self) -> usize {
        self.slots.len()
    }

    pub fn in_use(&self) -> usize {
        self.busy.lanes
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Held> {
        self.slots.iter().flatten().map(|running| &running.job)
    }

    pub fn find(&self, wanted: impl Fn(&Held) -> bool) -> Option<usize> {
        self.slots.iter().position(|slot| slot.as_ref().is_some_and(|running| wanted(&running.job)))
    }

    /// How many jobs may start together now.
    pub fn room(&self) -> usize {
        match (self.batches, self.in_use()) {
            (true, 0) => self.count(),
            (true, _) => 0,
            (false, in_use) => usize::from(in_use < self.count()),
        }
    }

    pub fn free_lane(&self) -> Option<usize> {
        self.slots.iter().position(Option::is_none)
    }

    pub fn start(&mut self, lane: usize, job: Held, now: Time) {
        self.busy.change(1, now);
        self.extra.change(job.extra.into(), now);
        self.slots[lane] = Some(Running { job, started: now });
    }

    pub fn finish(&mut self, lane: usize, now: Time) -> Option<Running> {
        let running = self.slots.get_mut(lane)?.take()?;
        self.busy.change(-1, now);
        self.extra.change(-isize::from(running.job.extra), now);
        if !running.job.extra {
            self.demand += now - running.started;
        }
        Some(running)
    }

    pub fn demand(&self) -> Duration {
        self.demand / self.count() as u32
    }

    pub fn learn(&mut self, ran: Duration) {
        self.usual_run = if self.usual_run.is_zero() {
            ran
        } else {
            // The cap keeps one freeze from passing for a slower model.
            (self.usual_run * 15 + ran.min(self.usual_run * 5 / 4)) / 16
        };
    }

    /// When a job with `ahead` others queued before it can expect a lane.
    pub fn expected_start(&self, ahead: usize, now: Time) -> Time {
        if self.room() > 0 && self.in_use() + ahead < self.count() {
            return now;
        }
        let free_at = |slot: &Option<Running>| {
            slot.as_ref().map_or(now, |running| (running.started + self.usual_run).max(now))
        };
        let mut times: Vec<Time> = self.slots.iter().map(free_at).collect();
        // A batch waits for every lane.
        let nth = if self.batches { self.count() - 1 } else { ahead % self.count() };
        let (_, &mut turn, _) = times.select_nth_unstable(nth);
        turn + self.usual_run * (ahead / self.count()) as u32
    }

    /// The recent shares of lane time spent on any job and on redundant ones, in percent.
    pub fn usage_percent(&self) -> (u8, u8) {
        let percent = |usage: &Usage| (100.0 * usage.average / self.count() as f32).round() as u8;
        (percent(&self.busy), percent(&self.extra))
    }
}

/// A number of lanes, and its average over time.
#[derive(Default)]
struct Usage {
    lanes: usize,
    average: f32,
    changed: Time,
}

impl Usage {
    fn change(&mut self, by: isize, now: Time) {
        let weight = (now - self.changed).div_duration_f32(USAGE_WINDOW).min(1.0);
        self.average += weight * (self.lanes as f32 - self.average);
        self.lanes = self.lanes.saturating_add_signed(by);
        self.changed = now;
    }
}
