use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use super::api::{PeerId, StopId};
use super::times::{Kind, RunTimes};
use crate::protocol::{JobId, Keep, Load, Opening, Priority};
use crate::{Digest, Role, Time};

/// About how far back the usage figures look.
const USAGE_WINDOW: Duration = Duration::from_millis(100);
/// Jobs are taken to slow each other until that has been measured, or redundancy could begin by doing harm.
const GUESSED_CROWDING: f32 = 0.5;

/// The inferences that are running, and what they say about when a lane will come free.
pub struct Lanes {
    slots: Vec<Option<Running>>,
    /// Whether they are the rows of one batch, so that none starts while another runs.
    pub batches: bool,
    times: RunTimes,
    in_use: usize,
    /// Without jobs that yield.
    busy: Usage,
    extra: Usage,
    /// Spent on jobs that were not redundant.
    demand: Duration,
}

/// A job that is queued or running.
pub struct Held {
    pub peer: PeerId,
    pub id: JobId,
    pub received: Time,
    pub extra: bool,
    pub cpu_only: bool,
    pub tenant: u64,
    pub priority: Priority,
    pub heartbeat: Option<Duration>,
    pub quiet: Duration,
    /// On our own clock.
    pub keep: Option<Keep>,
}

impl Held {
    /// For how long its frontend need hear nothing more, having heard from us `now`.
    pub fn silence(&self, now: Time) -> Option<Duration> {
        Some(self.heartbeat?.max((self.received + self.quiet) - now))
    }

    pub fn yields(&self) -> bool {
        self.priority.yields()
    }

    pub fn demote(&mut self) {
        self.priority = self.priority.max(Priority::PATIENT);
    }
}

pub struct Running {
    pub job: Held,
    pub started: Time,
    expected_end: Time,
    pub kind: Kind,
    /// The lanes in use as it started, its own included.
    crowd: usize,
    pub is_preempted: bool,
    pub has_overrun: bool,
    pub stop: Option<StopId>,
}

impl Lanes {
    pub fn new(count: u16, batches: bool) -> Self {
        Self {
            slots: (0..count).map(|_| None).collect(),
            batches,
            times: RunTimes::default(),
            in_use: 0,
            busy: Usage::default(),
            extra: Usage::default(),
            demand: Duration::ZERO,
        }
    }

    pub fn count(&self) -> usize {
        self.slots.len()
    }

    pub fn in_use(&self) -> usize {
        self.in_use
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Held> {
        self.slots.iter().flatten().map(|running| &running.job)
    }

    pub fn bundles(&self) -> impl Iterator<Item = Digest> {
        self.slots.iter().flatten().map(|running| running.kind.0)
    }

    pub fn job(&self, lane: usize) -> Option<&Held> {
        Some(&self.slots.get(lane)?.as_ref()?.job)
    }

    pub fn find(&self, wanted: impl Fn(&Held) -> bool) -> Option<usize> {
        self.slots.iter().position(|slot| slot.as_ref().is_some_and(|running| wanted(&running.job)))
    }

    /// Whether a cancelled job should be stopped. A query's first job runs on, as its late output
    /// checks a reconstruction and clears its input. So does one that might have ended by now, or
    /// only the quick ones would ever be timed.
    pub fn is_worth_stopping(&self, lane: usize, now: Time) -> bool {
        self.slots[lane].as_ref().is_some_and(|it| {
            it.job.extra && now - it.started < (it.expected_end - it.started) * 3 / 4
        })
    }

    /// Its job may hang, so it yields from now on. But one at a time `may_finish`, or no slow input
    /// would ever be answered, and no hanging one quarantined.
    pub fn note_overrun(&mut self, lane: usize, may_finish: bool, now: Time) {
        let is_first = self.slots.iter().flatten().all(|it| !it.has_overrun || it.job.yields());
        let Some(Some(running)) = self.slots.get_mut(lane) else { return };
        running.has_overrun = true;
        if !(is_first && may_finish || running.job.yields()) {
            running.job.demote();
            self.busy.change(-1, now);
        }
    }

    pub fn running(&mut self) -> impl Iterator<Item = (usize, &mut Running)> {
        self.slots.iter_mut().enumerate().filter_map(|(lane, it)| Some((lane, it.as_mut()?)))
    }

    /// The tenant of each running job that has overrun.
    pub fn overrunning(&self) -> impl Iterator<Item = u64> {
        self.slots.iter().flatten().filter(|it| it.has_overrun).map(|it| it.job.tenant)
    }

    /// Makes a tenant's running jobs yield.
    pub fn demote(&mut self, tenant: u64, now: Time) {
        for Running { job, .. } in self.slots.iter_mut().flatten() {
            if job.tenant == tenant && !job.yields() {
                job.demote();
                self.busy.change(-1, now);
            }
        }
    }

    /// The yielding job of the lowest priority that has done least, with its lane.
    fn youngest_yielding(&self, to: Priority) -> Option<(usize, &Running)> {
        let running = self.slots.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref()?)));
        let yielding = running.filter(|(_, it)| it.job.priority.yields_to(to) && !it.is_preempted);
        yielding.max_by_key(|(_, it)| (it.job.priority, it.started))
    }

    /// Chooses a job to stop, if there is no other lane for one of so many queries, now or `by` then.
    pub fn preempt(
        &mut self,
        queries: usize,
        claim: Priority,
        by: Time,
        now: Time,
    ) -> Option<usize> {
        let is_ending = |it: &Running| {
            let is_late =
                it.has_overrun || now - it.expected_end > (it.expected_end - it.started) / 2;
            it.is_preempted || now < by && it.expected_end <= by && !is_late
        };
        let opening = self.slots.iter().filter(|it| it.as_ref().is_none_or(is_ending));
        let (lane, _) = self.youngest_yielding(claim).filter(|_| queries > opening.count())?;
        self.slots[lane].as_mut()?.is_preempted = true;
        Some(lane)
    }

    /// The age and the usual time of the job that a query would stop, if no lane is idle. Jobs that are
    /// `starting` take those that have just come free.
    pub fn would_stop<'a>(
        &self,
        starting: impl Iterator<Item = (&'a Held, Kind)> + Clone,
        now: Time,
    ) -> Option<(Duration, Duration)> {
        let mut starting = starting.take(self.count() - self.in_use);
        if self.in_use + starting.clone().count() < self.count() {
            return None;
        }
        let running =
            self.youngest_yielding(Priority::LIVE).map(|(_, it)| (now - it.started, it.kind));
        let starting = starting.find(|it| it.0.yields()).map(|it| (Duration::ZERO, it.1));
        starting.or(running).map(|(age, kind)| (age, self.usual(kind)))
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

    pub fn start(&mut self, lane: usize, job: Held, kind: Kind, now: Time) {
        self.in_use += 1;
        self.busy.change((!job.yields()).into(), now);
        self.extra.change(job.extra.into(), now);
        let crowd = self.in_use();
        let expected_end = now + self.times.expected(kind, crowd);
        self.slots[lane] = Some(Running {
            job,
            started: now,
            expected_end,
            kind,
            crowd,
            is_preempted: false,
            has_overrun: false,
            stop: None,
        });
        if self.batches {
            for row in self.slots.iter_mut().flatten() {
                (row.expected_end, row.crowd) = (expected_end, crowd);
            }
        }
    }

    pub fn finish(&mut self, lane: usize, now: Time) -> Option<Running> {
        let running = self.slots.get_mut(lane)?.take()?;
        self.in_use -= 1;
        self.busy.change(-isize::from(!running.job.yields()), now);
        self.extra.change(-isize::from(running.job.extra), now);
        self.demand += match running.kind {
            _ if running.job.extra || running.job.priority == Priority::BACKGROUND => {
                Duration::ZERO
            }
            (_, Role::Model) => now - running.started,
            // It ran in place of a query that there was no room for.
            (bundle, Role::Parity(_)) => self.times.usual((bundle, Role::Model)),
        };
        Some(running)
    }

    pub fn usual(&self, kind: Kind) -> Duration {
        self.times.usual(kind)
    }

    pub fn demand(&self) -> Duration {
        self.demand / self.count() as u32
    }

    pub fn learn(&mut self, running: &Running, now: Time) {
        self.times.record(running.kind, now - running.started, running.crowd);
    }

    /// When a job can expect a lane, behind those that are queued. With no `kind` it is taken to be
    /// a query like the last. The lanes of jobs that yield to its `claim` are as good as free.
    /// It must leave `kept` lanes alone, which are fewer than all.
    pub fn opening(
        &self,
        kind: Option<Kind>,
        queue: impl Iterator<Item = Kind> + Clone,
        claim: Priority,
        kept: usize,
        now: Time,
    ) -> Opening {
        if self.batches {
            return self.next_batch(kind, queue, now);
        }
        let in_use = self.jobs().filter(|job| !job.priority.yields_to(claim)).count();
        let room = self.count().saturating_sub(in_use + kept + queue.clone().count()) as u16;
        if room > 0 {
            return Opening { wait: Duration::ZERO, room, is_batch: false };
        }
        let mut lanes: BinaryHeap<_> = self.free_times(claim, now).map(Reverse).collect();
        (0..kept).for_each(|_| _ = lanes.pop());
        for ahead in queue {
            let mut first = lanes.peek_mut().expect("there is a lane");
            first.0 = first.0 + self.times.usual(ahead);
        }
        let wait = lanes.peek().map_or(now, |first| first.0) - now;
        Opening { wait, room: 1, is_batch: false }
    }

    /// The job joins the first batch of its model that has room, or else follows them all.
    fn next_batch(
        &self,
        kind: Option<Kind>,
        queue: impl Iterator<Item = Kind>,
        now: Time,
    ) -> Opening {
        let mut batches: Vec<(Kind, usize)> = Vec::new();
        // Only a model's last batch can have room.
        for job in queue {
            match batches.iter_mut().rfind(|it| is_same_model(it.0, job)) {
                Some((_, rows)) if *rows < self.count() => *rows += 1,
                _ => batches.push((job, 1)),
            }
        }
        let is_like =
            |first: Kind| kind.map_or(!first.1.is_parity(), |job| is_same_model(first, job));
        let place = batches.iter().position(|&(first, rows)| is_like(first) && rows < self.count());
        let (ahead, own) = batches.split_at(place.unwrap_or(batches.len()));
        let ahead: Duration =
            ahead.iter().map(|&(kind, rows)| self.times.expected(kind, rows)).sum();
        let running = self.free_times(Priority::BACKGROUND, now).max().unwrap_or(now) - now;
        let room = self.count() - own.first().map_or(0, |&(_, rows)| rows);
        Opening { wait: running + ahead, room: room as u16, is_batch: true }
    }

    fn free_times(&self, claim: Priority, now: Time) -> impl Iterator<Item = Time> {
        // The longer a job has run past its time, the less it is about to end.
        let free_at = move |it: &Running| match it.job.priority.yields_to(claim) {
            true => now,
            false if now <= it.expected_end => it.expected_end,
            false => now + (now - it.expected_end).min(it.expected_end - it.started),
        };
        self.slots.iter().map(move |slot| slot.as_ref().map_or(now, free_at).max(now))
    }

    /// A report that says only how busy they have been.
    pub fn usage(&self, now: Time) -> Load {
        let guess = if self.count() > 1 { GUESSED_CROWDING } else { 0.0 };
        let percent =
            |usage: &Usage| (100.0 * usage.average_at(now) / self.count() as f32).round() as u8;
        Load {
            busy_percent: percent(&self.busy),
            extra_percent: percent(&self.extra),
            crowding_percent: (100.0 * self.times.crowding(guess)).round() as i8,
            ..Load::default()
        }
    }
}

/// A parity model is another model, but the same one at all of its sizes.
pub fn is_same_model(a: Kind, b: Kind) -> bool {
    (a.0, a.1.is_parity()) == (b.0, b.1.is_parity())
}

/// A number of lanes, and its average over time.
#[derive(Default)]
struct Usage {
    lanes: usize,
    average: f32,
    changed: Time,
}

impl Usage {
    fn average_at(&self, now: Time) -> f32 {
        let weight = (now - self.changed).div_duration_f32(USAGE_WINDOW).min(1.0);
        self.average + weight * (self.lanes as f32 - self.average)
    }

    fn change(&mut self, by: isize, now: Time) {
        self.average = self.average_at(now);
        self.lanes = self.lanes.saturating_add_signed(by);
        self.changed = now;
    }
}
