use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use super::api::StopId;
use super::job::{Held, Running, Share, lanes_held};
use super::times::{Kind, RunTimes};
use crate::protocol::{Load, Opening, Priority, TenantSize};
use crate::{Digest, Role, Scaling, Time};

/// About how far back the usage figures look.
const USAGE_WINDOW: Duration = Duration::from_millis(100);
/// Jobs are taken to slow each other until that has been measured, or redundancy could begin by doing harm.
const GUESSED_CROWDING: f32 = 0.5;
/// A model's jobs would shut out one that is so many times quicker, and has had a query so lately.
const QUICKER: (u32, Duration) = (4, Duration::from_secs(10));

/// The inferences that are running, and what they say about when a lane will come free.
pub struct Lanes {
    slots: Vec<Option<Running>>,
    /// Whether they are the rows of one batch, so that none starts while another runs.
    pub batches: bool,
    times: RunTimes,
    in_use: usize,
    /// The lanes that those jobs hold. The youngest may still be waiting for some.
    held: usize,
    /// Without jobs that yield.
    busy: Usage,
    extra: Usage,
    /// Spent on jobs that were not redundant.
    demand: Duration,
    /// The model whose queries have lately been quickest, their time, and when the last ended.
    quickest: Option<(Digest, Duration, Time)>,
}

impl Lanes {
    pub fn new(count: u16, batches: bool) -> Self {
        Self {
            slots: (0..count).map(|_| None).collect(),
            batches,
            times: RunTimes::default(),
            in_use: 0,
            held: 0,
            busy: Usage::default(),
            extra: Usage::default(),
            demand: Duration::ZERO,
            quickest: None,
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

    pub fn iter(&self) -> impl Iterator<Item = (usize, &Running)> {
        self.slots.iter().enumerate().filter_map(|(lane, it)| Some((lane, it.as_ref()?)))
    }

    pub fn get_mut(&mut self, lane: usize) -> Option<&mut Running> {
        self.slots.get_mut(lane)?.as_mut()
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
            self.recount(now);
        }
    }

    pub fn forget_stop(&mut self, stop: StopId) {
        self.slots.iter_mut().flatten().for_each(|it| _ = it.stop.take_if(|it| *it == stop));
    }

    fn recount(&mut self, now: Time) {
        self.held = lanes_held(self.jobs());
        let load = |of: fn(&Held) -> bool| {
            let loads = self.iter().filter(|it| of(&it.1.job)).map(|it| it.1.load());
            loads.sum::<f32>().min(self.count() as f32)
        };
        let (busy, extra) = (load(|it| !it.yields()), load(|it| it.extra));
        self.busy.set(busy, now);
        self.extra.set(extra, now);
    }

    /// The tenant of each running job that has overrun.
    pub fn overrunning(&self) -> impl Iterator<Item = u64> {
        self.slots.iter().flatten().filter(|it| it.has_overrun).map(|it| it.job.size.tenant)
    }

    /// Makes a tenant's running jobs yield.
    pub fn demote(&mut self, tenant: u64, now: Time) {
        let running = self.slots.iter_mut().flatten();
        running.filter(|it| it.job.size.tenant == tenant).for_each(|it| it.job.demote());
        self.recount(now);
    }

    /// A flood's first jobs came before it was large.
    pub fn note_size(&mut self, size: TenantSize) {
        for it in self.slots.iter_mut().flatten().filter(|it| it.job.size.tenant == size.tenant) {
            it.job.size.millilanes = it.job.size.millilanes.max(size.millilanes);
        }
    }

    /// Makes the youngest job yield that is redundant, or of a tenant that dwarfs this one. Returns whether there was one.
    pub fn demote_for(&mut self, smaller: TenantSize, now: Time) -> bool {
        let gives_way = |it: &Held| !it.yields() && (it.size.dwarfs(smaller) || it.extra);
        let larger = self.slots.iter_mut().flatten().filter(|it| gives_way(&it.job));
        let Some(youngest) = larger.max_by_key(|it| it.started) else { return false };
        youngest.job.demote();
        self.recount(now);
        true
    }

    /// The yielding job of the lowest priority that has done least, with its lane.
    fn youngest_yielding(&self, to: Priority) -> Option<(usize, &Running)> {
        let yielding =
            self.iter().filter(|(_, it)| it.job.priority.yields_to(to) && !it.is_preempted);
        yielding.max_by_key(|(_, it)| (it.job.priority, it.started))
    }

    /// Chooses a job to stop, if queries can have the lanes that they want in no other way, now or `by` then.
    pub fn preempt(
        &mut self,
        wanted: usize,
        claim: Priority,
        by: Time,
        now: Time,
    ) -> Option<usize> {
        let is_ending = |it: &Running| {
            let is_late = it.has_overrun
                || now - it.expected_end > (it.expected_end.max(by) - it.started) / 2;
            it.is_preempted || now < by && it.expected_end <= by && !is_late
        };
        let taken = lanes_held(self.iter().filter(|it| !is_ending(it.1)).map(|it| &it.1.job));
        let (lane, _) = self.youngest_yielding(claim).filter(|_| wanted + taken > self.count())?;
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
        let mut starting = starting.take(self.count().saturating_sub(self.held));
        if self.held + lanes_held(starting.clone().map(|it| it.0)) < self.count() {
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
            (false, _) => usize::from(self.held < self.count()),
        }
    }

    pub fn free_lane(&self) -> Option<usize> {
        self.slots.iter().position(Option::is_none)
    }

    /// A wide job only borrows the last lane, if a much quicker model may need that.
    fn leave_last_lane(&self, job: &mut Held, kind: Kind, now: Time) {
        let most = self.count().saturating_sub(self.held + 1).max(1);
        if usize::from(job.width) > most && self.holds_up_another((kind, job.width), now) {
            (job.width, job.borrows_at) = (most as u8, Some(now));
        }
    }

    pub fn holds_up_another(&self, job @ ((bundle, _), _): (Kind, u8), now: Time) -> bool {
        self.quickest_beside(bundle, now).is_some_and(|it| QUICKER.0 * it < self.usual_on(job))
    }

    fn quickest_beside(&self, bundle: Digest, now: Time) -> Option<Duration> {
        let (other, takes, at) = self.quickest?;
        (other != bundle && now < at + QUICKER.1).then_some(takes)
    }

    /// A job that is overdue holds one lane from now on. Returns whether there was one.
    pub fn narrow_overdue(&mut self, now: Time) -> bool {
        let overdue = self.iter().filter(|it| it.1.overdue_at().is_some_and(|at| at <= now));
        let overdue = Vec::from_iter(overdue.map(|(lane, it)| (lane, it.share.lanes)));
        for &(lane, lanes) in &overdue {
            self.get_mut(lane).into_iter().for_each(|it| it.job.width = 1);
            self.resize(lane, lanes, now);
        }
        !overdue.is_empty()
    }

    pub fn start(&mut self, lane: usize, mut job: Held, kind: Kind, now: Time) {
        self.leave_last_lane(&mut job, kind, now);
        self.in_use += 1;
        let crowd = self.count().min(self.held + usize::from(job.width));
        let takes = self.times.shared(self.times.expected(kind, crowd), (kind, job.width));
        let (expected_end, pace) = (now + takes, self.scaling(kind).speedup(job.width).recip());
        self.slots[lane] = Some(Running {
            job,
            started: now,
            expected_end,
            share: Share::one_lane(pace, now),
            kind,
            crowd,
            is_preempted: false,
            has_overrun: false,
            stop: None,
        });
        self.recount(now);
        if self.batches {
            for row in self.slots.iter_mut().flatten() {
                (row.expected_end, row.crowd) = (expected_end, crowd);
            }
        }
    }

    pub fn resize(&mut self, lane: usize, lanes: u8, now: Time) {
        if let Some(running) = &mut self.slots[lane] {
            running.resize(lanes, self.times.scaling(running.kind), now);
        }
        self.recount(now);
    }

    pub fn finish(&mut self, lane: usize, now: Time) -> Option<Running> {
        let running = self.slots.get_mut(lane)?.take()?;
        self.in_use -= 1;
        self.recount(now);
        self.demand += match running.kind {
            _ if running.job.extra || running.job.priority == Priority::BACKGROUND => {
                Duration::ZERO
            }
            // Lanes that it has borrowed were idle, so only those that it holds count.
            kind @ (_, Role::Model) => {
                let (width, sharing) = (running.job.width, running.sharing(now));
                let alone = self.scaling(kind).on_one_lane(now - running.started, sharing);
                self.times.shared(alone, (kind, width)) * width.into()
            }
            // It ran in place of a query that there was no room for.
            (bundle, Role::Parity(_)) => self.times.usual((bundle, Role::Model)),
        };
        Some(running)
    }

    pub fn usual(&self, kind: Kind) -> Duration {
        self.times.usual(kind)
    }

    /// The usual time of a kind of job on so many lanes.
    pub fn usual_on(&self, job @ (kind, _): (Kind, u8)) -> Duration {
        self.times.shared(self.times.usual(kind), job)
    }

    fn scaling(&self, kind: Kind) -> Scaling {
        self.times.scaling(kind)
    }

    pub fn demand(&self) -> Duration {
        self.demand / self.count() as u32
    }

    pub fn learn(&mut self, running: &Running, now: Time) {
        let ran = (now - running.started, running.sharing(now));
        self.times.record(running.kind, ran, running.crowd);
        if let ((bundle, Role::Model), false) = (running.kind, running.job.yields()) {
            let takes = self.usual_on((running.kind, running.job.width));
            if self.quickest_beside(bundle, now).is_none_or(|other| takes < other) {
                self.quickest = Some((bundle, takes, now));
            }
        }
    }

    /// When a job can expect its `width` of lanes, on average, behind those that are queued with theirs.
    /// With no `kind` it is taken to be a query like the last.
    /// The lanes of jobs that yield to its `claim` are as good as free.
    /// It must leave `kept` lanes alone, which are fewer than all.
    pub fn opening(
        &self,
        (kind, width): (Option<Kind>, u8),
        queue: impl Iterator<Item = (Kind, u8)> + Clone,
        claim: Priority,
        kept: usize,
        now: Time,
    ) -> Opening {
        if self.batches {
            return self.next_batch(kind, queue.map(|it| it.0), now);
        }
        let held = lanes_held(self.jobs().filter(|job| !job.priority.yields_to(claim)));
        let queued: usize = queue.clone().map(|it| usize::from(it.1)).sum();
        let room = self.count().saturating_sub(held + kept + queued) as u16;
        if room >= width.into() {
            return Opening { wait: Duration::ZERO, room, is_batch: false };
        }
        let mut lanes = Waits::from(vec![Reverse(Duration::ZERO); self.count()]);
        let mut running = Vec::from_iter(self.iter().map(|it| it.1));
        running.retain(|it| !it.job.priority.yields_to(claim));
        running.sort_by_key(|it| it.started);
        running.iter().for_each(|it| book(&mut lanes, it.job.width, self.time_left(it, now)));
        (0..kept).for_each(|_| _ = lanes.pop());
        queue.for_each(|ahead| book(&mut lanes, ahead.1, self.usual_on(ahead)));
        Opening { wait: take(&mut lanes, width), room: width.into(), is_batch: false }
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
        let running = self.iter().map(|it| self.time_left(it.1, now)).max().unwrap_or_default();
        let room = self.count() - own.first().map_or(0, |&(_, rows)| rows);
        Opening { wait: running + ahead, room: room as u16, is_batch: true }
    }

    fn time_left(&self, job: &Running, now: Time) -> Duration {
        let end = job.end_as_held(now);
        // The longer a job has run past its time, the less it is about to end.
        if now <= end { end - now } else { (now - end).min(end - job.started) }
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

/// The wait for each lane.
type Waits = BinaryHeap<Reverse<Duration>>;

/// Takes the first `width` lanes. A job works on each as that comes free, so it waits for their mean.
fn take(lanes: &mut Waits, width: u8) -> Duration {
    (0..width).filter_map(|_| lanes.pop()).map(|it| it.0).sum::<Duration>() / width.into()
}

fn book(lanes: &mut Waits, width: u8, takes: Duration) {
    let ends = take(lanes, width) + takes;
    lanes.extend((0..width).map(|_| Reverse(ends)));
}

/// A parity model is another model, but the same one at all of its sizes.
pub fn is_same_model(a: Kind, b: Kind) -> bool {
    (a.0, a.1.is_parity()) == (b.0, b.1.is_parity())
}

/// A number of lanes, and its average over time.
#[derive(Default)]
struct Usage {
    lanes: f32,
    average: f32,
    changed: Time,
}

impl Usage {
    fn average_at(&self, now: Time) -> f32 {
        let weight = (now - self.changed).div_duration_f32(USAGE_WINDOW).min(1.0);
        self.average + weight * (self.lanes - self.average)
    }

    fn set(&mut self, lanes: f32, now: Time) {
        self.average = self.average_at(now);
        self.lanes = lanes;
        self.changed = now;
    }
}
