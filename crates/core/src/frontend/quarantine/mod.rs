//! Keeps one input from taking down server after server.
//!
//! There is one rule: until the model has answered an input, that input may reach two servers. That
//! counts those that run it now, alone or in a parity query, and those that died, hung or failed
//! with it. A server that is silent counts too: it may wake up, or only its heartbeat may be late.
//!
//! An input that has cost its two servers is in quarantine. It may be innocent, so it has one trial,
//! alone on one of the same two. An answer frees it, and one more of its [`losses`] makes it poison.
//! Other frontends get [`warnings`] of both.

mod failures;
mod losses;
mod warnings;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use failures::Failures;
pub use losses::Ending;
use losses::Losses;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
pub use warnings::Suspect;
use warnings::{Finding, Warnings};

use super::groups::Group;
use super::servers::{Flight, Place, Servers};
use super::{LinkId, Refusal, ServerInfo};
use crate::protocol::JobId;
use crate::{Code, Digest, Time};

const MOST_SERVERS: usize = 2;
/// A job that one server holds this long past its deadline is worth a warning to other frontends.
const HUNG_AFTER: Duration = Duration::from_millis(500);
/// Most inputs that lose one server have been answered by another in this time.
const REVIEW_AFTER: Duration = Duration::from_millis(100);
/// A warning has reached the other frontends by this time.
const WARNING_TAKES: Duration = Duration::from_millis(250);
/// More deaths within this time than one input can cause are an outage.
const OUTAGE: Duration = Duration::from_secs(1);
/// Of inputs under suspicion, and again of those that are known to be safe and come in bursts.
const MOST_REMEMBERED: usize = 4096;
/// Inputs are taken to repeat for this many queries after one has.
const REPEATS_WITHIN: u32 = 256;

/// An input's record goes by the id of the first task that had it.
type RecordId = JobId;
pub type Held = SmallVec<[JobId; 2]>;

pub struct Quarantine<C: Code> {
    records: FxHashMap<RecordId, Record<C>>,
    by_sample: FxHashMap<u64, SmallVec<[RecordId; 1]>>,
    /// Kept until a task and all of its jobs have ended.
    tasks: FxHashMap<JobId, Carrier>,
    /// The records that outlive their tasks, oldest first.
    suspected: VecDeque<RecordId>,
    repeated: VecDeque<RecordId>,
    since_a_repeat: u32,
    /// When servers lately died.
    deaths: Vec<Time>,
    warnings: Warnings,
    next_review: Option<Time>,
}

/// A task, and the inputs in it: its own, or its group's.
struct Carrier {
    records: SmallVec<[RecordId; 4]>,
    is_parity: bool,
    /// Its model has failed on it.
    failed: bool,
    /// The task itself, and each of its jobs.
    users: usize,
}

struct Record<C: Code> {
    sample: u64,
    identity: Identity<C>,
    /// The carriers and lists that name it.
    users: usize,
    answered: bool,
    is_suspected: bool,
    is_repeated: bool,
    running: SmallVec<[Exposure; 2]>,
    lost: Losses,
    failed: Failures,
    /// Tasks that the rule has kept from a server.
    held: Held,
}

/// An input is read in full only once it is suspected, or its sample is like another's.
enum Identity<C: Code> {
    Unhashed(Arc<C>, C::Input),
    Hashed(Digest),
}

#[derive(Clone, Copy)]
pub struct Exposure {
    job: JobId,
    place: Place,
    is_parity: bool,
    sent_at: Time,
    expires: Time,
    /// Its input was in quarantine when it left.
    is_trial: bool,
}

impl Exposure {
    pub fn of(&Flight { job, role, sent_at, expires, .. }: &Flight, place: Place) -> Self {
        let is_parity = role.is_parity();
        Self { job, place, is_parity, sent_at, expires, is_trial: false }
    }
}

fn distinct_links<'a>(jobs: impl Iterator<Item = &'a Exposure>) -> SmallVec<[LinkId; 2]> {
    let mut links = SmallVec::new();
    for job in jobs {
        if !links.contains(&job.place.link) {
            links.push(job.place.link);
        }
    }
    links
}

impl<C: Code> Record<C> {
    fn hash(&mut self) -> Digest {
        let hash = match &self.identity {
            Identity::Unhashed(code, input) => code.hash(input),
            Identity::Hashed(hash) => *hash,
        };
        self.identity = Identity::Hashed(hash);
        hash
    }

    fn live<'a>(&'a self, servers: &'a Servers) -> impl Iterator<Item = &'a Exposure> {
        self.running.iter().filter(|job| !servers.is_frozen(job.place.link, job.job))
    }

    /// How many servers it has reached, for all we know.
    fn reach(&self) -> usize {
        let links = distinct_links(self.running.iter().filter(|_| !self.answered));
        self.harmed() + links.len()
    }

    fn harmed(&self) -> usize {
        self.lost.count() + self.failed.count()
    }

    /// One that has not been hashed has harmed no server, here or elsewhere.
    fn known_hash(&self) -> Option<Digest> {
        match self.identity {
            Identity::Hashed(hash) => Some(hash),
            Identity::Unhashed(..) => None,
        }
    }

    fn finding(&self, servers: &Servers, now: Time) -> Option<Finding> {
        let late = |by| self.live(servers).filter(|job| now > job.expires + by).count();
        // One server that is late is an everyday matter, and two with the same input are not.
        let stuck = late(if late(Duration::ZERO) > 1 { Duration::ZERO } else { HUNG_AFTER });
        let finding = match self.lost.count() + stuck {
            0 => return None,
            _ if self.lost.is_poison() => Finding::Poison,
            servers => Finding::Lost(servers),
        };
        (!self.answered).then_some(finding)
    }
}

/// Following inputs.
impl<C: Code> Quarantine<C> {
    pub fn new() -> Self {
        Self {
            records: FxHashMap::default(),
            by_sample: FxHashMap::default(),
            tasks: FxHashMap::default(),
            suspected: VecDeque::new(),
            repeated: VecDeque::new(),
            since_a_repeat: u32::MAX,
            deaths: Vec::new(),
            warnings: Warnings::default(),
            next_review: None,
        }
    }

    pub fn add_query(&mut self, task: JobId, code: &Arc<C>, input: &C::Input, now: Time) {
        let record = self.find_or_add(task, code, input, false);
        self.warnings.age(self.records[&record].sample, now);
        self.add_carrier(task, [record].into_iter().collect(), false);
    }

    /// The members that have been answered count too: the parity model may not bear what the model did.
    pub fn add_parity(&mut self, task: JobId, group: &Group<C>) {
        let record = |(member, input, answered)| match self.tasks.get(&member) {
            Some(carrier) => carrier.records[0],
            None => self.find_or_add(member, group.code(), input, answered),
        };
        let mut records: SmallVec<_> = group.seats().map(record).collect();
        records.sort_unstable();
        records.dedup();
        self.add_carrier(task, records, true);
    }

    fn find_or_add(
        &mut self,
        id: RecordId,
        code: &Arc<C>,
        input: &C::Input,
        answered: bool,
    ) -> RecordId {
        let sample = code.sample(input);
        let mut record = Record {
            sample,
            identity: Identity::Unhashed(code.clone(), input.clone()),
            users: 0,
            answered,
            is_suspected: false,
            is_repeated: false,
            running: SmallVec::new(),
            lost: Losses::default(),
            failed: Failures::default(),
            held: Held::new(),
        };
        if self.warnings.may_be_about(sample) {
            record.hash();
        }
        let alike = self.by_sample.entry(sample).or_default();
        let is_same =
            |id: &&RecordId| self.records.get_mut(id).map(Record::hash) == Some(record.hash());
        let known = alike.iter().find(is_same).copied();
        if known.is_none() {
            alike.push(id);
            self.records.insert(id, record);
        }
        // A repeat that has never been answered can have no parity of its own. So while inputs do
        // repeat, as in a load test, each is remembered.
        self.since_a_repeat =
            if known.is_some() { 0 } else { self.since_a_repeat.saturating_add(1) };
        let id = known.unwrap_or(id);
        // One that is answered in its trial must be remembered too, as the warning of it stays.
        if self.since_a_repeat < REPEATS_WITHIN || self.warnings.may_be_about(sample) {
            let record = self.record(id);
            if !std::mem::replace(&mut record.is_repeated, true) {
                record.hash();
                record.users += 1;
                self.repeated.push_back(id);
            }
        }
        id
    }

    fn add_carrier(&mut self, task: JobId, records: SmallVec<[RecordId; 4]>, is_parity: bool) {
        records.iter().for_each(|&id| self.record(id).users += 1);
        self.tasks.insert(task, Carrier { records, is_parity, failed: false, users: 1 });
        self.forget_the_oldest();
    }

    /// Whether the task's next job would be its input's trial.
    pub fn is_due_a_trial(&self, task: JobId) -> bool {
        self.query(task).is_some_and(|it| self.is_quarantined(it) && it.running.is_empty())
    }

    pub fn launched(&mut self, job: Exposure) {
        let job = Exposure { is_trial: self.is_due_a_trial(job.job), ..job };
        let Some(carrier) = self.tasks.get_mut(&job.job) else { return };
        carrier.users += 1;
        for id in carrier.records.clone() {
            let record = self.record(id);
            record.held.retain(|held| *held != job.job);
            if job.is_parity || !record.answered {
                record.running.push(job);
            }
        }
    }

    /// Returns the tasks that were held back, and may now be able to go on.
    pub fn landed(
        &mut self,
        job: JobId,
        (link, server): (LinkId, &ServerInfo),
        ending: Ending,
        now: Time,
    ) -> Held {
        let Some(carrier) = self.tasks.get_mut(&job) else { return Held::new() };
        carrier.failed |= matches!(ending, Ending::Failed { .. });
        let (is_parity, mut held) = (carrier.is_parity, Held::new());
        for id in carrier.records.clone() {
            let record = self.record(id);
            held.extend(record.held.drain(..));
            let index = record.running.iter().position(|it| (it.job, it.place.link) == (job, link));
            let Some(exposure) = index.map(|index| record.running.remove(index)) else { continue };
            match ending {
                Ending::Answered => {
                    record.answered |= !is_parity;
                    record.lost.clear(is_parity);
                }
                Ending::Failed { is_sure } if !is_parity => record.failed.add(link, is_sure, now),
                _ if ending.is_loss() && (is_parity || !record.answered) => {
                    record.lost.add(exposure, server.name.clone(), ending, now);
                }
                _ => {}
            }
            if record.harmed() > 0 && !std::mem::replace(&mut record.is_suspected, true) {
                record.hash();
                record.users += 1;
                self.suspected.push_back(id);
            }
            if self.records[&id].is_suspected {
                self.next_review.get_or_insert(now + REVIEW_AFTER);
            }
        }
        self.leave(job);
        held
    }

    /// The servers of an outage may never be back, and its inputs are likely innocent. So their trials
    /// need not wait for them. Call it once the server's jobs have [`landed`](Self::landed).
    pub fn server_died(&mut self, now: Time) {
        self.deaths.retain(|&at| now < at + OUTAGE);
        self.deaths.push(now);
        if self.deaths.len() > MOST_SERVERS {
            let since = self.deaths[0];
            for id in self.suspected.clone() {
                if self.are_others_dying(&self.records[&id], now) {
                    self.record(id).lost.note_outage(since);
                }
            }
        }
    }

    /// A job can outlast its task by seconds, and its record then keeps only the input's hash. The
    /// input itself may be part of a large request's body.
    pub fn task_ended(&mut self, task: JobId) {
        self.leave(task);
        for id in self.tasks.get(&task).map(|it| it.records.clone()).unwrap_or_default() {
            self.record(id).hash();
        }
    }

    /// The task, or one of its jobs, has ended.
    fn leave(&mut self, task: JobId) {
        let Some(carrier) = self.tasks.get_mut(&task) else { return };
        carrier.users -= 1;
        if carrier.users == 0 {
            let records = std::mem::take(&mut carrier.records);
            self.tasks.remove(&task);
            records.into_iter().for_each(|id| self.release(id));
        }
    }

    fn forget_the_oldest(&mut self) {
        if self.repeated.len() > MOST_REMEMBERED {
            let id = self.repeated.pop_front().expect("it is not empty");
            self.record(id).is_repeated = false;
            self.release(id);
        }
        if self.suspected.len() > MOST_REMEMBERED {
            let is_unproven = |id: &RecordId| !self.records[id].lost.is_poison();
            let index = self.suspected.iter().position(is_unproven).unwrap_or(0);
            let id = self.suspected.remove(index).expect("it is not empty");
            self.record(id).is_suspected = false;
            self.release(id);
        }
    }

    fn release(&mut self, id: RecordId) {
        let record = self.record(id);
        record.users -= 1;
        if record.users == usize::from(record.is_suspected) + usize::from(record.is_repeated) {
            record.held.clear();
        }
        if record.users == 0 {
            let sample = record.sample;
            self.records.remove(&id);
            let alike = self.by_sample.get_mut(&sample).expect("each record is listed");
            alike.retain(|other| *other != id);
            if alike.is_empty() {
                self.by_sample.remove(&sample);
            }
        }
    }

    fn record(&mut self, id: RecordId) -> &mut Record<C> {
        self.records.get_mut(&id).expect("a record outlives its users")
    }

    fn records_of(&self, task: JobId) -> impl Iterator<Item = &Record<C>> {
        let carrier = self.tasks.get(&task);
        carrier.into_iter().flat_map(|carrier| &carrier.records).map(|id| &self.records[id])
    }
}

/// The rule.
impl<C: Code> Quarantine<C> {
    /// Whether the task may go to one more server. If not, it is held until [`landed`](Self::landed)
    /// names it.
    pub fn lets_through(&mut self, task: JobId) -> bool {
        let Some(carrier) = self.tasks.get(&task) else { return true };
        if carrier.is_parity {
            return !carrier.failed && self.may_join_group(task);
        }
        let (id, record) = (carrier.records[0], &self.records[&carrier.records[0]]);
        let passes = record.answered || self.has_room(record);
        if !passes && !record.held.contains(&task) {
            self.record(id).held.push(task);
        }
        passes
    }

    /// Whether a parity query that holds the task's input could be sent.
    pub fn may_join_group(&self, task: JobId) -> bool {
        self.records_of(task).all(|record| self.has_room(record))
    }

    /// The servers that a query can go to without its input reaching another: those that are running
    /// it now, or else those where it may have its trial.
    pub fn reached(&self, task: JobId, servers: &Servers, now: Time) -> SmallVec<[LinkId; 2]> {
        let Some(record) = self.query(task).filter(|it| !it.answered) else {
            return SmallVec::new();
        };
        if record.lost.is_empty() {
            // Once it looks like hanging, each repeat would hang one more of their lanes.
            let is_late = record.live(servers).any(|job| now > job.expires);
            distinct_links(
                record.live(servers).filter(|_| !is_late && !self.is_quarantined(record)),
            )
        } else if let Some(hash) = record.known_hash()
            && self.is_quarantined(record)
            && record.running.is_empty()
            && !record.failed.are_proof(servers)
            && !self.are_others_dying(record, now)
            && !self.warnings.say_poison(record.sample, hash)
        {
            record.lost.trial_servers(servers, now)
        } else {
            SmallVec::new()
        }
    }

    /// While servers that never had the input are dying, a trial's may well be next.
    fn are_others_dying(&self, record: &Record<C>, now: Time) -> bool {
        let recent = &self.deaths[self.deaths.partition_point(|&at| now >= at + OUTAGE)..];
        recent.first().is_some_and(|&first| recent.len() > record.lost.deaths_since(first))
    }

    /// Where a task that is not let through can go all the same: to servers that run its input
    /// already. So a query can follow its parity, and a burst of repeats keeps to two servers.
    pub fn detours(&self, task: JobId, servers: &Servers, now: Time) -> SmallVec<[LinkId; 2]> {
        let full = self.records_of(task).filter(|record| !self.has_room(record));
        let links = full.map(|record| {
            let is_calm = record.lost.is_empty()
                && record.failed.is_empty()
                && record.running.iter().all(|job| now <= job.expires);
            record.live(servers).filter(|_| is_calm).map(|job| job.place.link).collect()
        });
        let common = |mut a: SmallVec<[LinkId; 2]>, b: SmallVec<[LinkId; 2]>| {
            a.retain(|link| b.contains(link));
            a
        };
        links.reduce(common).unwrap_or_default()
    }

    fn query(&self, task: JobId) -> Option<&Record<C>> {
        let carrier = self.tasks.get(&task).filter(|carrier| !carrier.is_parity)?;
        self.records.get(&carrier.records[0])
    }

    /// How many servers the input may reach, given its losses here and elsewhere.
    fn allowance(&self, record: &Record<C>) -> usize {
        let hash = record.known_hash().filter(|_| !record.answered);
        hash.map_or(MOST_SERVERS, |it| self.warnings.allowance(record.sample, it, record.harmed()))
    }

    fn has_room(&self, record: &Record<C>) -> bool {
        record.reach() < self.allowance(record)
    }

    fn is_quarantined(&self, record: &Record<C>) -> bool {
        self.allowance(record) < MOST_SERVERS
    }

    /// What to tell the client of a query that is refused as `why`.
    pub fn explain(&self, task: JobId, why: Refusal, servers: &Servers) -> Refusal {
        let is_quarantined = self.query(task).is_some_and(|record| self.is_quarantined(record));
        self.blame(task, servers).unwrap_or(match why {
            Refusal::Unavailable | Refusal::Overloaded if is_quarantined => Refusal::Quarantined,
            _ => why,
        })
    }

    /// Why the query has no answer and should get no reconstruction, if its input may be to blame.
    pub fn blame(&self, task: JobId, servers: &Servers) -> Option<Refusal> {
        let record = self.query(task).filter(|record| !record.answered)?;
        if record.failed.are_proof(servers) {
            Some(Refusal::ModelFailed)
        } else if record.lost.is_poison()
            || record.known_hash().is_some_and(|it| self.warnings.say_poison(record.sample, it))
        {
            Some(Refusal::Poison)
        } else {
            record.failed.cast_doubt(servers).then_some(Refusal::Quarantined)
        }
    }

    /// Whether the task is held back for a job that has not ended.
    pub fn is_holding(&self, task: JobId) -> bool {
        self.records_of(task)
            .any(|record| record.held.contains(&task) && !record.running.is_empty())
    }

    /// The servers that failed on the query's input.
    pub fn take_failures(&mut self, job: JobId) -> Vec<LinkId> {
        let query = self.tasks.get(&job).filter(|carrier| !carrier.is_parity);
        let record = query.and_then(|carrier| self.records.get_mut(&carrier.records[0]));
        record.map(|record| record.failed.take_links()).unwrap_or_default()
    }

    /// Where the next job of a task should not go, once it has lost a server. The rest of that rack
    /// may be down too. And if it stays with the inputs that shared that server, whichever of them
    /// was to blame will have them all blamed.
    pub fn keep_from(&self, task: JobId) -> Vec<Place> {
        let mut places: Vec<Place> =
            self.records_of(task).flat_map(|it| it.lost.places()).collect();
        let lately = self.suspected.iter().rev().take(if places.is_empty() { 0 } else { 64 });
        let shared_one = |other: &&Record<C>| {
            other.lost.places().any(|lost| places.iter().any(|it| it.link == lost.link))
        };
        let others = lately.map(|id| &self.records[id]).filter(shared_one);
        let others = others.flat_map(|other| &other.running);
        let others: Vec<Place> = others.map(|job| Place { rack: u32::MAX, ..job.place }).collect();
        places.extend(others);
        places
    }
}

/// Other frontends.
impl<C: Code> Quarantine<C> {
    fn drop_the_cleared(&mut self, now: Time) {
        for id in std::mem::take(&mut self.suspected) {
            let record = self.record(id);
            if record.answered {
                record.lost.forgive_old_deaths(now);
            }
            record.failed.forget_the_old(now);
            record.is_suspected = record.harmed() > 0;
            if record.is_suspected {
                self.suspected.push_back(id);
            } else {
                self.release(id);
            }
        }
    }

    /// What the other frontends should know, if that has changed.
    pub fn review(&mut self, servers: &Servers, now: Time) -> Option<Vec<Suspect>> {
        self.next_review = None;
        self.drop_the_cleared(now);
        let late = servers.late_jobs(now).filter_map(|job| self.tasks.get(&job));
        let late = late.flat_map(|carrier| &carrier.records).chain(&self.suspected);
        let mut ids: Vec<RecordId> = late.copied().collect();
        ids.sort_unstable_by(|a, b| b.cmp(a));
        ids.dedup();
        let suspect = |id| {
            let record = self.record(id);
            let finding = record.finding(servers, now)?;
            Some(Suspect { sample: record.sample, hash: record.hash().0, finding })
        };
        let suspects = ids.into_iter().filter_map(suspect).collect();
        self.warnings.give(suspects)
    }

    /// When the other frontends will have heard of the loss that put the query's input in quarantine.
    pub fn warned_by(&self, task: JobId) -> Option<Time> {
        let record = self.query(task).filter(|it| self.is_quarantined(it))?;
        Some(record.lost.latest()? + WARNING_TAKES)
    }

    /// When [`review`](Self::review) is next needed, if no job is in flight to prompt it.
    pub fn next_review(&self) -> Option<Time> {
        self.next_review
    }

    /// Replaces what the other frontends suspect.
    pub fn hear(&mut self, suspects: Vec<Suspect>, now: Time) {
        for suspect in &suspects {
            for id in self.by_sample.get(&suspect.sample).cloned().unwrap_or_default() {
                self.record(id).hash();
            }
        }
        self.warnings.hear(suspects, now);
    }

    /// How many inputs this frontend has found to be poison.
    pub fn poisons(&self) -> usize {
        let is_poison = |it: &&Record<C>| !it.answered && it.lost.is_poison();
        self.suspected.iter().map(|id| &self.records[id]).filter(is_poison).count()
    }
}
