//! One connection to a server, and the jobs in flight on it.

use std::cmp::Reverse;
use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::fences::{Culprit, Notices};
use super::flight::{Flight, TaskId, Watch};
use super::lag::Lag;
use super::queue::{Pace, Queue, QueueForSmall};
use super::remote::Remote;
use crate::numerics::Numerics;
use crate::point::{ServerId, ServerInfo};
use crate::protocol::{JobId, LinkId, Load, Passing, Priority, QUEUED_PER_LANE, TenantSize};
use crate::{Digest, Time, WIDEST};

/// A server's report that is older than this means that it has been too quiet to matter.
const REPORT_LIFE: Duration = Duration::from_secs(1);
/// A link is reopened when a job has been of no use for this long. After a partition heals, that
/// is quicker than waiting for TCP's backed-off retransmission.
const STUCK_AFTER: Duration = Duration::from_secs(2);
/// The same, if its server still speaks, and may yet report a hang or answer other jobs.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
/// One slow or failed inference is bad luck.
const LAPSES_TO_SUSPECT: u32 = 2;
/// After this long a suspect gets queries again, until its next lapse. Probes may never clear it: it may
/// get none, or be too slow for their limit and yet quick enough for its queries'.
const SUSPECTED_FOR: Duration = Duration::from_secs(4);
/// How often a slow server that gets no queries is given a spare copy of one, to see whether it has recovered.
const PROBE_EVERY: Duration = Duration::from_millis(200);
/// How long other frontends' jobs are taken to stay on a server that we no longer hear from.
const TURNS_TO_FADE: u32 = 8;
/// Each job in a batch delays each of the others. A newcomer counts its own loss, and half of theirs.
const BATCH_TOLL: f32 = 1.5;
/// What is left of a job that another frontend has sent meanwhile, as a share of a turn.
const UNSEEN_WAIT: f32 = 0.4;
/// Our own jobs would count this many times more if reports were a whole turn old.
const OWN_WEIGHT: f32 = 32.0;
/// It grows faster on a slow network, where they are also the first sign of a stall (journal 1641).
const OWN_WEIGHT_DOUBLES_AT: f32 = 5.0;
/// A server that we have not heard from for a turn is ranked as this much fuller. It may have frozen.
const UNHEARD: f32 = 0.25;
/// One whose next output will do for a new job's heartbeat is ranked as this much emptier.
const SPEAKS_SOON: f32 = 0.4;
/// One whose jobs take a tenth longer than is usual is ranked as this many tenths fuller.
const LAG_WEIGHT: f32 = 2.0;
/// A spare link is ranked as if it had this many more jobs.
const SPARE_JOBS: f32 = 2.0;
/// A shared server's wait is uncertain by at most so many jobs.
const UNCERTAIN_JOBS: u32 = 2;
/// Short of that it is by one round trip if that is this long. Both the chance of a collision and its
/// cost grow with the round trip, so it goes as the square.
const UNCERTAIN_TRIP: Duration = Duration::from_micros(200);

pub struct Link {
    pub id: LinkId,
    pub server: ServerInfo,
    /// A number for the server's rack, which is cheaper to compare than its name.
    pub rack: u32,
    pub server_id: ServerId,
    pub numerics: Numerics,
    pub state: State,
    /// What is known of its server while it is not up.
    pub absence: Absence,
    /// An unwanted link takes no new jobs, and closes once its last one ends.
    pub wanted: bool,
    /// Our load does not need it. Fewer links have fresher reports, and need fewer heartbeats.
    pub is_spare: bool,
    /// Connections that failed since the last one that served a job.
    pub failures: u32,
    pub lanes: u16,
    /// What its server can run, and in order those of them that we would send it.
    pub offered: SmallVec<[Digest; 2]>,
    pub bundles: SmallVec<[Digest; 2]>,
    /// The bundles whose jobs cannot have all of its lanes, and how many they can.
    narrow: SmallVec<[(Digest, u8); 2]>,
    pub notices: Notices,
    pub lag: Lag,
    /// `None` if it is in our zone.
    pub remote: Option<Remote>,
    /// In the order in which they were sent.
    flights: Vec<Flight>,
    /// The lanes that they hold, and how many of those are held by jobs that yield.
    held: (usize, usize),
    load: Load,
    /// The recent share of its reports in which other frontends had jobs there.
    shared: f32,
    last_heard: Time,
    /// Jobs that it has failed or let go overdue, since the last one that it finished promptly.
    lapses: u32,
    last_lapse: Time,
    next_probe: Time,
    queue: Queue,
    /// The same for a patient job and a background job, which also wait for jobs that yield.
    yielding: [Queue; 2],
    for_small: QueueForSmall,
    /// That of its last job.
    pace: Pace,
    /// What its flights come to. Every event reads this for every link.
    alarm: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Down {
        retry_at: Time,
    },
    Connecting {
        give_up_at: Time,
    },
    Up,
    /// It has missed a heartbeat. Any message ends that.
    Silent,
}

/// Why a link is down. A paused server's machine accepts a connection, and a dead server's refuses it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Absence {
    /// Its server has said nothing, and may be paused.
    Silent,
    /// Its machine has acknowledged nothing. We may be the one who is cut off.
    Unreachable,
    /// Its server has hung up, refuses connections or talks nonsense.
    Ended,
}

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Healthy,
    Slow,
    Silent,
    /// Not connected, draining, or still loading.
    Out,
}

/// Why a link is closed from our side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Disconnect {
    #[error("nearer servers are enough")]
    Unneeded,
    #[error("it did not say in time what it serves")]
    NoGreeting,
    #[error("it has long owed a reply; it is frozen, or out of reach")]
    Stuck,
    #[error("it answered with another bundle than the one asked for; check what it runs")]
    WrongBundle,
    #[error("it sent a malformed output, or news of a job that it never got; check what it runs")]
    Garbage,
}

impl Disconnect {
    /// The word that programs read.
    pub fn reason(self) -> &'static str {
        match self {
            Self::Unneeded => "unneeded",
            Self::NoGreeting => "no_greeting",
            Self::Stuck => "stuck",
            Self::WrongBundle => "wrong_bundle",
            Self::Garbage => "garbage",
        }
    }
}

/// Where a job runs.
#[derive(Clone, Copy)]
pub struct Place {
    pub link: LinkId,
    /// One that has come back under another name or rack has two links for a while.
    pub server: ServerId,
    pub rack: u32,
}

impl Link {
    pub fn new(id: LinkId, server: ServerInfo, rack: u32, now: Time) -> Self {
        Self {
            id,
            server_id: ServerId::of(&server.address),
            numerics: Numerics::default(),
            server,
            rack,
            state: State::Down { retry_at: now },
            absence: Absence::Silent,
            wanted: true,
            is_spare: false,
            failures: 0,
            lanes: 1,
            offered: SmallVec::new(),
            bundles: SmallVec::new(),
            narrow: SmallVec::new(),
            notices: Notices::default(),
            lag: Lag::default(),
            remote: None,
            flights: Vec::new(),
            held: (0, 0),
            load: Load::default(),
            shared: 0.0,
            pace: Pace::default(),
            last_heard: now,
            lapses: 0,
            last_lapse: now,
            next_probe: now,
            yielding: Default::default(),
            queue: Queue::default(),
            for_small: QueueForSmall::default(),
            alarm: None,
        }
    }

    pub fn place(&self) -> Place {
        Place { link: self.id, server: self.server_id, rack: self.rack }
    }

    pub fn is_up(&self) -> bool {
        matches!(self.state, State::Up | State::Silent)
    }

    pub fn serves(&self, bundle: Digest) -> bool {
        self.is_up() && self.bundles.binary_search(&bundle).is_ok()
    }

    /// Whether it is down, and nothing has shown that its server has ended or lacks the bundle.
    pub fn may_come_back_with(&self, bundle: Digest) -> bool {
        self.wanted
            && !self.is_up()
            && self.absence != Absence::Ended
            && (self.offered.is_empty() || self.bundles.contains(&bundle))
    }

    pub fn culprit(&self, bundle: Digest) -> Culprit {
        Culprit { server: self.server_id, bundle }
    }

    /// Takes all that its server offers, but what that is `excluded` from.
    pub fn take_offer(&mut self, excluded: &FxHashSet<Culprit>) {
        let offered = self.offered.iter().copied();
        self.bundles = offered.filter(|&it| !excluded.contains(&self.culprit(it))).collect();
        self.bundles.sort_unstable();
    }

    /// The most lanes that a query can have there, as far as we have heard.
    pub fn widest(&self, bundle: Digest) -> u8 {
        let heard = self.narrow.iter().find(|it| it.0 == bundle);
        heard.map_or(self.lanes.min(WIDEST.into()) as u8, |it| it.1)
    }

    pub fn note_widest(&mut self, bundle: Digest, widest: u8) {
        if widest != self.widest(bundle) {
            self.narrow.retain(|it| it.0 != bundle && self.offered.contains(&it.0));
            self.narrow.push((bundle, widest.clamp(1, WIDEST)));
        }
    }

    /// Whether it would turn one more job away, however patient.
    pub fn is_full(&self) -> bool {
        self.flights.len() > QUEUED_PER_LANE * usize::from(self.lanes)
    }

    pub fn health(&self) -> Health {
        match self.state {
            State::Silent => Health::Silent,
            State::Up if self.bundles.is_empty() => Health::Out,
            State::Up if self.lapses >= LAPSES_TO_SUSPECT || self.lag.is_gray() => Health::Slow,
            State::Up => Health::Healthy,
            State::Down { .. } | State::Connecting { .. } => Health::Out,
        }
    }

    pub fn is_suspect(&self) -> bool {
        match self.state {
            State::Up => self.lapses >= LAPSES_TO_SUSPECT && !self.bundles.is_empty(),
            state => state == State::Silent,
        }
    }

    /// Whether the server is known to be of no use for now, so that another should stand in.
    pub fn is_out(&self) -> bool {
        if self.is_up() { self.bundles.is_empty() } else { self.failures > 0 }
    }

    pub fn is_opening(&self) -> bool {
        self.wanted && !self.is_up() && !self.is_out()
    }

    pub fn is_stuck(&self, now: Time) -> bool {
        let is_quiet = now - self.last_heard > STUCK_AFTER / 2;
        let is_in_use =
            self.load.holds_ours || self.flights.iter().any(|it| now < it.expires + STUCK_AFTER);
        let limit = if is_in_use { FORGOTTEN_AFTER } else { STUCK_AFTER };
        let due = |job: &Flight| {
            if is_quiet { job.wanted_until + STUCK_AFTER } else { job.expires + limit }
        };
        self.flights.iter().any(|job| now >= due(job))
    }

    pub fn cancel(&mut self, job: JobId, now: Time) {
        if let Some(flight) = self.flights.iter_mut().find(|it| it.job == job) {
            flight.wanted_until = flight.wanted_until.min(now);
        }
    }

    /// The job would have been so `late` on a server where jobs take the `usual` time. This one's lag and
    /// distance excuse as much as they do when a job is watched.
    pub fn finished_job(&mut self, late: Duration, usual: Duration, now: Time) {
        self.failures = 0;
        if late <= 2 * self.lag.delay(usual) + self.detour() {
            self.lapses = 0;
        }
        // A gray server still gets queries, whose answers show as much as a probe's would.
        if self.lag.is_gray() && !self.is_suspect() {
            self.put_off_probe(now);
        }
    }

    fn add_lapses(&mut self, count: u32, now: Time) {
        if count > 0 {
            (self.lapses, self.last_lapse) = (self.lapses.saturating_add(count), now);
        }
    }

    /// A server whose model hangs stays a suspect while it holds a job that has expired.
    pub fn forget_old_lapses(&mut self, now: Time) {
        if now > self.last_lapse + SUSPECTED_FOR && self.flights.iter().all(|it| now < it.expires) {
            self.lapses = self.lapses.min(LAPSES_TO_SUSPECT).saturating_sub(1);
            self.last_lapse = now;
        }
    }

    /// A server that fails every job at once would look emptiest, and draw all the traffic.
    /// Returns whether this failure has put it under suspicion.
    pub fn failed_job(&mut self, now: Time) -> bool {
        self.add_lapses(1, now);
        self.lapses == LAPSES_TO_SUSPECT
    }

    pub fn is_due_a_probe(&self, now: Time) -> bool {
        let is_avoided = self.lapses >= LAPSES_TO_SUSPECT || self.lag.is_gray();
        is_avoided && now >= self.next_probe && self.flights.is_empty()
    }

    pub fn put_off_probe(&mut self, now: Time) {
        self.next_probe = now + PROBE_EVERY;
    }

    pub fn flights(&self) -> &[Flight] {
        &self.flights
    }

    pub fn flight(&self, job: JobId) -> Option<&Flight> {
        self.flights.iter().find(|flight| flight.job == job)
    }

    /// A job on a server that is under suspicion is never counted on.
    pub fn launch(&mut self, flight: Flight, pace: Option<Pace>) {
        self.pace = pace.unwrap_or(self.pace);
        let turn = self.pace.turn + self.lag.delay(self.pace.turn);
        let (now, starts) = (flight.sent_at, self.queue.opens());
        self.count_in_queues((flight.priority, flight.width), turn, now);
        if !flight.priority.yields() && !flight.extra {
            let opens = if starts > now { starts } else { self.queue.opens() };
            self.for_small.add(
                flight.size,
                (opens, turn / self.lanes.into()),
                self.is_on_cores(),
                now,
            );
        }
        let (all, yielding) = flight.lanes();
        self.held = (self.held.0 + all, self.held.1 + yielding);
        let (written_off, stalled) = (self.is_suspect(), self.state == State::Silent);
        let later = |it: Watch| Watch { overdue_at: it.overdue_at + self.detour(), ..it };
        self.flights.push(Flight {
            turn,
            written_off,
            stalled,
            watch: flight.watch.map(later),
            ..flight
        });
        self.set_alarm();
    }

    /// For a job that no report has counted yet.
    fn count_in_queues(&mut self, (priority, width): (Priority, u8), turn: Duration, now: Time) {
        let (runs_batches, lanes) = (self.runs_batches(), self.lanes);
        let add = |queue: &mut Queue| match runs_batches {
            true => queue.add_to_batch(lanes, turn, now),
            false => queue.add_to_lanes((width, lanes), turn, now),
        };
        let (is_on_cores, [patient, background]) = (self.is_on_cores(), &mut self.yielding);
        for (queue, of) in [
            (&mut self.queue, Priority::LIVE),
            (patient, Priority::PATIENT),
            (background, Priority::BACKGROUND),
        ] {
            if !(is_on_cores && priority.yields_to(of)) {
                add(queue);
            }
        }
    }

    pub fn land(&mut self, job: JobId) -> Option<Flight> {
        let flight = self.flights.remove(self.flights.iter().position(|it| it.job == job)?);
        let (all, yielding) = flight.lanes();
        self.held = (self.held.0 - all, self.held.1 - yielding);
        self.set_alarm();
        Some(flight)
    }

    pub fn lose_flights(&mut self) -> Vec<Flight> {
        (self.alarm, self.held) = (None, (0, 0));
        std::mem::take(&mut self.flights)
    }

    pub fn heard(&mut self, load: Load, now: Time) {
        (self.last_heard, self.load) = (now, load);
        self.remote.iter_mut().for_each(|remote| remote.heard(now));
        self.shared += (f32::from(load.others > 0) - self.shared) / 16.0;
        if let Some(opening) = load.opening {
            let round_trip = self.pace.round_trip;
            let queue = |it| Queue::reported(it, self.lanes, round_trip, now);
            (self.queue, self.yielding) =
                (queue(opening), load.yielding.unwrap_or([opening; 2]).map(queue));
            self.for_small = (load.largest)
                .map_or_else(Default::default, |it| QueueForSmall::reported(it, round_trip, now));
            // These crossed the report on their way.
            for at in 0..self.flights.len() {
                let Flight { sent_at, priority, width, turn, .. } = self.flights[at];
                if !opening.is_batch && now - sent_at < round_trip {
                    self.count_in_queues((priority, width), turn, now);
                }
            }
        }
        if self.state == State::Silent {
            self.state = State::Up;
        }
        self.set_alarm();
    }

    pub fn quiet_for(&self, now: Time) -> Duration {
        now - self.last_heard
    }

    /// How much further away it is than most servers.
    pub fn detour(&self) -> Duration {
        let round_trip = self.remote.as_ref().map(|remote| remote.round_trip);
        round_trip.unwrap_or_default().saturating_sub(self.pace.round_trip)
    }

    /// How much longer than usual a job takes there, for its being gray or far away.
    pub fn lag_for(&self, turn: Duration) -> Duration {
        self.lag.delay(turn) + self.detour()
    }

    pub fn recent_load(&self, now: Time) -> Option<Load> {
        (now - self.last_heard < REPORT_LIFE).then_some(self.load)
    }

    pub fn runs_batches(&self) -> bool {
        self.load.opening.is_some_and(|opening| opening.is_batch)
    }

    pub fn is_on_cores(&self) -> bool {
        self.load.cores.is_some()
    }

    pub fn would_stop(&self) -> Option<Duration> {
        self.load.cores?.would_stop
    }

    /// It orders servers by the age of that job now, however old each one's report is.
    pub fn loss_if_stopped(&self) -> Option<Reverse<Time>> {
        Some(Reverse(self.last_heard - self.would_stop()?))
    }

    pub fn has_backend(&self) -> bool {
        self.load.has_backend
    }

    /// The jobs that its server has said it holds, long after they were due.
    pub fn hanging(&self) -> impl Iterator<Item = &Flight> {
        let speaks = self.state == State::Up && self.load.holds_ours;
        self.flights.iter().filter(move |it| speaks && self.last_heard >= it.hangs_at)
    }

    /// The lanes of those of our jobs that a query would have to wait for.
    pub fn own_jobs(&self) -> usize {
        let (all, yielding) = self.held;
        if self.is_on_cores() { all - yielding } else { all }
    }

    fn can_stop(&self, flight: &Flight) -> bool {
        self.is_on_cores() && flight.priority.yields()
    }

    /// Whether its last report, and what we have sent since, leave a lane for a query.
    pub fn has_free_lane(&self) -> bool {
        self.free_lanes() > 0
    }

    /// The same, with enough lanes left for the jobs that other frontends may be sending.
    pub fn surely_has_a_lane(&self) -> bool {
        self.free_lanes() as f32 > 0.5 + 2.0 * self.shared
    }

    pub fn free_lanes(&self) -> usize {
        usize::from(self.lanes).saturating_sub(usize::from(self.load.others) + self.own_jobs())
    }

    /// Whether its load may have changed without our hearing of it.
    fn is_out_of_touch(&self) -> bool {
        self.flights.is_empty() && !self.reports_changes()
    }

    pub fn reports_changes(&self) -> bool {
        self.load.cores.is_some_and(|it| it.reports_changes)
    }

    pub fn alarm(&self) -> Option<Time> {
        self.alarm
    }

    fn set_alarm(&mut self) {
        let jobs = self.alarms().map(|(silent_at, overdue_at)| silent_at.min(overdue_at));
        self.alarm = jobs.min();
    }

    /// For each job that is watched: when its server will have been silent for too long, and when it
    /// will be overdue.
    fn alarms(&self) -> impl Iterator<Item = (Time, Time)> {
        self.flights.iter().filter(|flight| !flight.written_off).filter_map(|flight| {
            let watch = flight.watch?;
            Some((self.heartbeat_due(flight, watch) + watch.grace, watch.overdue_at))
        })
    }

    /// Even for a job that has been written off, which no alarm watches.
    pub fn owes_a_heartbeat(&self, now: Time) -> bool {
        self.flights.iter().any(|flight| {
            let since = self.last_heard.max(flight.sent_at + self.pace.round_trip + self.detour());
            let grace = flight.watch.map_or(Duration::ZERO, |it| it.grace);
            flight.longest_silence.is_some_and(|it| now >= since + it + it.max(grace))
        })
    }

    fn heartbeat_due(&self, flight: &Flight, watch: Watch) -> Time {
        let round_trip = self.pace.round_trip + self.detour();
        let earliest = flight.sent_at + round_trip;
        let due = earliest.max(self.last_heard) + watch.heartbeat;
        // The job may have got there sooner than most do.
        let is_quiet = self.last_heard > flight.sent_at + round_trip / 2;
        if is_quiet { due.max(earliest + watch.quiet) } else { due }
    }

    /// Whether it will soon speak anyway, and so owe one more job no heartbeat of its own.
    fn speaks_soon(&self, turn: Duration, now: Time) -> bool {
        let soon = now + self.pace.round_trip;
        self.flights.iter().rev().take_while(|it| it.sent_at + turn >= soon).any(|flight| {
            let Some(watch) = flight.watch.filter(|it| !it.quiet.is_zero()) else { return false };
            let at = self.heartbeat_due(flight, watch).min(flight.sent_at + turn);
            (soon..soon + watch.heartbeat).contains(&at)
        })
    }

    /// Writes off the jobs that are overdue, and adds their tasks to `in_trouble`. If the server itself
    /// is now a suspect that is all of them, as most still have time to be saved.
    pub fn check_alarm(&mut self, now: Time, in_trouble: &mut Vec<(TaskId, bool)>) {
        if self.alarms().any(|(silent_at, _)| now >= silent_at) {
            self.state = State::Silent;
            self.flights.iter_mut().for_each(|flight| flight.stalled = true);
        } else {
            // A job that yields may be late for having done so, and a CPU may be slower than a backend.
            let is_lapse = |it: &&Flight| {
                !it.written_off
                    && !it.cpu_only
                    && !self.can_stop(it)
                    && it.watch.is_some_and(|it| now >= it.overdue_at)
            };
            let mut overdue = self.flights.iter().filter(is_lapse).count();
            // The jobs of one batch have the same luck.
            if self.runs_batches() {
                overdue = overdue.min(usize::from(self.flights.iter().all(|it| !it.written_off)));
            }
            self.add_lapses(overdue as u32, now);
        }
        let is_suspect = self.is_suspect();
        for flight in self.flights.iter_mut().filter(|flight| !flight.written_off) {
            if is_suspect || flight.watch.is_some_and(|it| now >= it.overdue_at) {
                flight.written_off = true;
                in_trouble.push((flight.task, flight.stalled));
            }
        }
        self.set_alarm();
    }

    /// The share of its lanes that jobs hold or wait for.
    ///
    /// Other frontends' jobs fade from an idle link's estimate, so that a server that was once full
    /// is tried again. They must not fade while it owes us answers: it would look emptiest when frozen.
    pub fn fullness(&self, turn: Duration, now: Time) -> f32 {
        let mut others = f32::from(self.load.others);
        if self.is_out_of_touch() {
            others *=
                (1.0 - (now - self.last_heard).div_duration_f32(TURNS_TO_FADE * turn)).max(0.0);
        }
        (others + self.own_jobs() as f32) / f32::from(self.lanes)
    }

    /// How much fuller it ranks than it is. Frontends that act on old reports all choose the same
    /// server, but what each knows of its own jobs is never old.
    pub fn handicap(&self, turn: Duration, now: Time) -> f32 {
        let weight = OWN_WEIGHT * self.pace.round_trip.div_duration_f32(turn);
        let weight = weight * (1.0 + weight / OWN_WEIGHT_DOUBLES_AT);
        let (lanes, spare) = (f32::from(self.lanes), SPARE_JOBS * f32::from(self.is_spare));
        let unheard = (now - self.last_heard).div_duration_f32(turn).min(1.0);
        weight * self.own_jobs() as f32 / lanes
            + (1.0 + weight) * (spare / lanes + LAG_WEIGHT * self.lag.evident())
            + UNHEARD * unheard
            - SPEAKS_SOON * f32::from(self.speaks_soon(turn, now))
    }

    /// The most that chance adds to its wait. Frontends that hear the same reports would otherwise all
    /// choose the shortest, and more of them do so while news is on its way. It goes by how `shared`
    /// all of our servers are, or those that we had to ourselves would get every job.
    pub fn uncertainty(&self, turn: Duration, shared: f32) -> Duration {
        let trip = self.pace.round_trip;
        let unseen = trip.mul_f32(trip.div_duration_f32(UNCERTAIN_TRIP).min(100.0) * shared);
        unseen.min(turn * UNCERTAIN_JOBS / self.lanes.into()) * self.is_on_cores().into()
    }

    /// The most that chance adds to its fullness, so that frontends do not all favour one server.
    /// Where all hear the same reports at the same moment, that is nearly a job's worth.
    pub fn noise(&self) -> f32 {
        if self.reports_changes() { 0.9 / f32::from(self.lanes) } else { 1e-3 }
    }

    /// What to hold against it, besides the wait that we know of.
    pub fn toll(&self, priority: Priority, fullness: f32, turn: Duration, now: Time) -> Duration {
        let lanes = f32::from(self.lanes);
        if self.runs_batches() {
            // One more job makes the next batch larger, and so slower.
            let crowding = f32::from(self.load.crowding_percent.max(0)) / 100.0;
            let booked = f32::from(self.queue.at(self.lanes, turn, now).booked());
            let rows = f32::from(self.load.busy_percent) / 100.0 * lanes;
            turn.mul_f32(BATCH_TOLL * booked * crowding / rows.max(1.0))
        } else if let Some(age) = self.would_stop() {
            // A job whose end we would not hear of may have ended.
            let since = now - self.last_heard;
            let lost = age + if self.reports_changes() { since } else { since.min(turn) };
            // It is that job's loss, so a turn of it counts for less than a wait. The rest counts in
            // full, or a quick model's queries would let no slow job end.
            let stop = turn / 3 + lost.min(turn) / 16 + lost.saturating_sub(turn);
            // Its server waits that third of a turn for a lane. A far longer job's end is not known so well.
            let ends_in = self.wait_to_yield(Priority::BACKGROUND, turn, now);
            if ends_in < turn / 3 && lost < 2 * turn && !priority.yields() { ends_in } else { stop }
        } else if self.is_out_of_touch() && fullness * lanes >= lanes - 1.0 {
            // It tells us nothing while it has no job of ours, and others may have taken its last lane.
            (now - self.queue.opens()).min(turn).mul_f32(UNSEEN_WAIT * self.shared / lanes)
        } else {
            Duration::ZERO
        }
    }

    /// How long a job would queue if it went ahead of more patient ones, where it may.
    pub fn wait_if_passing(&self, safe_wait: Duration) -> Option<Duration> {
        // Our own patient jobs are in no report until the server next speaks.
        let unreported = || {
            let last =
                self.flights.last().filter(|it| it.sent_at >= self.last_heard && !it.extra)?;
            let below = Passing::allowed_by((last.expires - last.sent_at) / 2)?;
            Some(Passing { below, wait: self.pace.turn.min(safe_wait) })
        };
        let passing = self.load.passing.or_else(unreported).filter(|_| self.state == State::Up)?;
        (2 * safe_wait < passing.below).then_some(passing.wait)
    }

    /// How long a job would queue if it went ahead of a much larger tenant's, where it may.
    pub fn wait_if_small(
        &self,
        size: TenantSize,
        safe_wait: Duration,
        now: Time,
    ) -> Option<Duration> {
        self.for_small.wait(size, safe_wait / 2, now).filter(|_| self.state == State::Up)
    }

    /// How long a job that yields would queue.
    pub fn wait_to_yield(&self, priority: Priority, turn: Duration, now: Time) -> Duration {
        let lanes = usize::from(self.lanes);
        let is_full = self.would_stop().is_some()
            || usize::from(self.load.others) + self.flights.len() >= lanes;
        let opens = self.yielding[usize::from(priority == Priority::BACKGROUND)].opens();
        match self.load.yielding {
            None if !is_full => Duration::ZERO,
            // It has not said when those that yield will end.
            None if self.would_stop().is_some() || self.load.opening.is_none() => turn,
            _ => opens - now,
        }
    }

    /// How long one more job would queue, or `None` if we have lost track of its batches.
    pub fn wait(&self, width: u8, turn: Duration, now: Time) -> Option<Duration> {
        if self.runs_batches() {
            // Some batch ends every turn, so a longer silence means that this one is not ending.
            let owed =
                self.flights.first().map_or(now, |oldest| oldest.sent_at.max(self.last_heard));
            if now > owed + turn {
                return Some((now - owed) / 2);
            }
            let opens = self.queue.at(self.lanes, turn, now).opens();
            return (now <= opens + turn / 10).then(|| opens - now);
        }
        let excess = self.fullness(turn, now) + f32::from(width) / f32::from(self.lanes) - 1.0;
        if self.free_lanes() >= width.into() || self.load.opening.is_none() && excess < 1e-3 {
            return Some(Duration::ZERO);
        }
        if self.load.opening.is_none() {
            return Some(turn.mul_f32(excess));
        }
        // If a lane should have come free and we would have heard so, it is not about to.
        let opens = self.queue.opens();
        let news_due = opens + self.pace.round_trip;
        let overrun = if self.is_out_of_touch() { Duration::ZERO } else { now - news_due };
        Some((opens - now).max(overrun.min(turn.mul_f32(excess.max(0.0)))))
    }
}
