//! A frontend on a hand-turned clock, with the test playing every server.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tailcut_core::frontend::*;
use tailcut_core::protocol::{
    Class, DropReason, Job, JobId, Load, Opening, RanOn, RecheckId, Sharing, ToFrontend, ToServer,
    Update,
};
use tailcut_core::{Code, Digest, Fingerprint, ParitySize, Rebuilt, Role, SizeId, Time};

pub const DEADLINE_MS: u64 = 60;
const CHECK_TIME: Duration = Duration::from_secs(1);
pub const LANES: u16 = 10;
pub const HOSTILE: i64 = 666_666_666;
pub const RARE: i64 = 1 << 40;

// Each look at a task asks for its digest, so this counts a frontend's work.
thread_local!(pub static DIGESTS: Cell<usize> = const { Cell::new(0) });
thread_local!(pub static HASHED: Cell<usize> = const { Cell::new(0) });

/// The model multiplies by the version. Being linear, it is its own perfect parity model.
pub struct Multiply {
    pub version: u8,
    pub agreement: f32,
    pub sizes: Vec<ParitySize>,
    pub is_random: bool,
    pub can_be_steered: bool,
}

/// One size for each number of members, which takes this long.
pub fn sizes(time: impl Fn(usize) -> f32) -> Vec<ParitySize> {
    (1..=4).map(|members| ParitySize { members, time: time(members), agreement: 0.9 }).collect()
}

impl Multiply {
    pub fn new(version: u8) -> Self {
        Self {
            version,
            agreement: 0.9,
            is_random: false,
            can_be_steered: false,
            sizes: sizes(|_| 1.0),
        }
    }
}

impl Code for Multiply {
    type Input = i64;
    type Output = i64;

    fn digest(&self) -> Digest {
        DIGESTS.set(DIGESTS.get() + 1);
        Digest([self.version; 32])
    }

    fn group_size(&self) -> usize {
        4
    }

    fn sizes(&self) -> &[ParitySize] {
        &self.sizes
    }

    fn losses_covered(&self) -> usize {
        1
    }

    fn measured_agreement(&self) -> f32 {
        self.agreement
    }

    fn same_label(&self, a: &i64, b: &i64) -> bool {
        a == b
    }

    /// Each multiple of [`RARE`] begins another class.
    fn classes(&self, output: &i64) -> Vec<usize> {
        vec![(output / RARE) as usize]
    }

    fn is_plausible(&self, _: Role, output: &i64) -> bool {
        *output >= 0
    }

    fn is_random(&self, _: Role) -> bool {
        self.is_random
    }

    fn can_be_steered(&self) -> bool {
        self.can_be_steered
    }

    fn distance(&self, a: &i64, b: &i64) -> f32 {
        a.abs_diff(*b) as f32 / *a.max(b).max(&1) as f32
    }

    fn fingerprint(&self, input: &i64) -> Fingerprint {
        HASHED.set(HASHED.get() + 1);
        Fingerprint::new((*input as u64) << 8 | u64::from(self.version))
    }

    fn to_bytes(&self, input: &i64) -> Arc<[u8]> {
        input.to_le_bytes().into()
    }

    fn to_input(&self, bytes: &[u8]) -> Option<i64> {
        bytes.try_into().ok().map(i64::from_le_bytes)
    }

    fn encode(&self, _: SizeId, members: &[i64]) -> i64 {
        members.iter().sum()
    }

    fn decode(&self, _: SizeId, _: usize, parity: &i64, outputs: &[Option<i64>]) -> Rebuilt<i64> {
        let output = parity - outputs.iter().flatten().sum::<i64>();
        Rebuilt { output, confidence: 0.9, is_steered: outputs.contains(&Some(HOSTILE)) }
    }
}

#[derive(Debug, PartialEq)]
pub enum Outcome {
    Exact(i64),
    Rebuilt(i64),
    Refused(Refusal),
}

#[derive(Clone)]
pub struct Sent {
    pub link: LinkId,
    pub server: usize,
    pub job: Job<i64>,
}

/// What a job is for, and so has in common with the other tries at the same output.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Owner {
    Client(i64),
    Group(u64),
}

/// These servers, each on a rack of its own.
pub fn ring_of(servers: &[usize]) -> Ring {
    ring_among(&["f"], servers)
}

pub fn ring_among(frontends: &[&str], servers: &[usize]) -> Ring {
    let info = |it: &usize| {
        let name: Arc<str> = it.to_string().into();
        ServerInfo { address: name.clone(), rack: name.clone(), name, zone: Default::default() }
    };
    Ring::new(servers.iter().map(info).collect(), frontends.iter().map(|&it| it.into()).collect())
}

pub struct Harness {
    pub frontend: Frontend<Multiply, i64>,
    pub versions: [Arc<Multiply>; 2],
    now: Time,
    pub servers: BTreeMap<LinkId, usize>,
    /// Those of their links that have not been reported down.
    live: BTreeSet<LinkId>,
    pub sent: Vec<Sent>,
    owners: BTreeMap<JobId, Owner>,
    pub cancelled: Vec<JobId>,
    pub asked_to_collect: Vec<LinkId>,
    /// What every server reports of itself.
    pub load: Load,
    /// What computes the outputs of jobs that may use a backend.
    pub ran_on: RanOn,
    /// The part of each job's time that its server says was not spent there.
    pub round_trip: Duration,
    pub disconnected: Vec<(LinkId, Disconnect)>,
    /// Whether spot checks are among the jobs `sent`. If not, they get true answers at once.
    pub shows_checks: bool,
    /// The servers that refuse every connection.
    pub dead: Vec<usize>,
    /// Those that say nothing on a new connection, until they [wake](Self::wake).
    pub asleep: Vec<usize>,
    unanswered: BTreeMap<LinkId, usize>,
    pub reloaded: Vec<usize>,
    /// What each server declares.
    pub classes: Vec<Option<Class>>,
    /// Each time that a server was told so.
    pub contradicted: Vec<usize>,
    /// Those that hold only the first version.
    pub without_second: BTreeSet<usize>,
    /// Those that have withdrawn the first version, until [`end_reloads`](Self::end_reloads).
    pub reloading: BTreeSet<usize>,
    /// The disputed inputs that each server keeps.
    pub remembered: BTreeSet<(usize, i64)>,
    pub fenced: BTreeMap<usize, RecheckId>,
    pub failed: Vec<FailedRecheck>,
    /// The rechecks that have not ended.
    pub accused: Vec<Accused>,
    pub shared: Vec<Suspect>,
    pub causes: BTreeMap<i64, Cause>,
    /// By query, which is named by its input: the outcome, and its time in milliseconds.
    pub outcomes: BTreeMap<i64, (Outcome, u64)>,
}

impl Harness {
    /// Server `i` is on rack `i % racks`.
    pub fn new(policy: Policy, servers: usize, racks: usize) -> Self {
        Self::among(&["f"], policy, servers, racks)
    }

    pub fn with_backends(policy: Policy, servers: usize, racks: usize) -> Self {
        let mut harness = Self::new(policy, servers, racks);
        harness.load.has_backend = true;
        harness.servers.clone().into_keys().for_each(|link| harness.offer(link));
        harness
    }

    /// The frontend "f", in a fleet of these `frontends`.
    pub fn among(frontends: &[&str], policy: Policy, servers: usize, racks: usize) -> Self {
        Self::seeded(1, frontends, policy, servers, racks)
    }

    pub fn seeded(
        seed: u64,
        frontends: &[&str],
        policy: Policy,
        servers: usize,
        racks: usize,
    ) -> Self {
        let margin = Duration::from_millis(2);
        let config =
            Config { name: "f".into(), policy, spare: 0.25, margin, agreement_floor: None, seed };
        let mut harness = Self {
            frontend: Frontend::new(config),
            versions: [1, 2].map(|version| Arc::new(Multiply::new(version))),
            now: Time::ZERO,
            servers: BTreeMap::new(),
            live: BTreeSet::new(),
            sent: Vec::new(),
            owners: BTreeMap::new(),
            cancelled: Vec::new(),
            asked_to_collect: Vec::new(),
            load: Load::default(),
            ran_on: RanOn::Usual,
            round_trip: Duration::ZERO,
            disconnected: Vec::new(),
            shows_checks: false,
            dead: Vec::new(),
            asleep: Vec::new(),
            unanswered: BTreeMap::new(),
            reloaded: Vec::new(),
            classes: Vec::new(),
            contradicted: Vec::new(),
            without_second: BTreeSet::new(),
            reloading: BTreeSet::new(),
            remembered: BTreeSet::new(),
            fenced: BTreeMap::new(),
            failed: Vec::new(),
            accused: Vec::new(),
            shared: Vec::new(),
            causes: BTreeMap::new(),
            outcomes: BTreeMap::new(),
        };
        let server = |index: usize| ServerInfo {
            name: index.to_string().into(),
            address: index.to_string().into(),
            rack: (index % racks).to_string().into(),
            zone: Default::default(),
        };
        let ring = Ring::new(
            (0..servers).map(server).collect(),
            frontends.iter().map(|&it| it.into()).collect(),
        );
        harness.handle(Event::Fleet(Arc::new(ring)));
        harness
    }

    pub fn query(&mut self, input: i64) {
        self.query_with(input, |_| {});
    }

    pub fn query_with(&mut self, input: i64, adjust: impl FnOnce(&mut Query<Multiply, i64>)) {
        let mut query = Query {
            client: input,
            code: self.versions[0].clone(),
            input,
            deadline: self.now + Duration::from_millis(DEADLINE_MS),
            tenant: Default::default(),
            priority: Default::default(),
            exact_only: false,
            min_confidence: 0.0,
            most_rebuilt: Config::DEFAULT_MOST_REBUILT,
            claim: None,
            batch: None,
        };
        adjust(&mut query);
        self.handle(Event::Query(query));
    }

    /// Every job that was sent with this input.
    pub fn jobs(&self, input: i64) -> Vec<Sent> {
        self.sent.iter().filter(|sent| sent.job.input == input).cloned().collect()
    }

    /// `None` for a check.
    pub fn owner(&self, sent: &Sent) -> Option<Owner> {
        self.owners.get(&sent.job.id).copied()
    }

    /// The first server that was sent this input returns its true output.
    pub fn answer(&mut self, input: i64) {
        self.complete(&self.jobs(input)[0]);
    }

    pub fn complete(&mut self, sent: &Sent) {
        self.reply(sent, sent.job.bundle, sent.job.input * i64::from(sent.job.bundle.0[0]));
    }

    pub fn reply(&mut self, sent: &Sent, bundle: Digest, output: i64) {
        let ran_on =
            if sent.job.cpu_only && self.load.has_backend { RanOn::Cpu } else { self.ran_on };
        let (queued, ran) = (Duration::ZERO, self.now - (sent.job.sent_at + self.round_trip));
        self.tell(
            sent.link,
            Update::Done {
                job: sent.job.id,
                bundle,
                output,
                queued,
                ran,
                ran_on,
                sharing: Sharing::NONE,
            },
        );
    }

    pub fn turn_away(&mut self, sent: &Sent) {
        self.tell(sent.link, Update::Dropped { job: sent.job.id, why: DropReason::Busy });
    }

    pub fn tell(&mut self, link: LinkId, update: Update<i64>) {
        self.handle(Event::Message { link, message: ToFrontend { load: self.load, update } });
    }

    /// Every server says that all of its lanes are taken, and that any job would wait this long.
    pub fn fill(&mut self, wait_ms: u64) {
        let wait = Duration::from_millis(wait_ms);
        let opening = Some(Opening { wait, room: 1, is_batch: false });
        self.load = Load { others: 2 * LANES, opening, ..self.load };
        self.run_until(self.now_ms() + 1, &[]);
    }

    /// One of the servers that were [filled](Self::fill) has a lane for a moment. Returns the job that takes it.
    pub fn open_a_lane(&mut self, server: usize) -> Option<Sent> {
        let (link, full, before) = (self.link_to(server), self.load, self.sent.len());
        let opening = Some(Opening { wait: Duration::ZERO, room: 1, is_batch: false });
        self.load = Load { opening, ..full };
        // With one lane, no second job fits behind that one.
        let bundles = self.versions.iter().map(|it| it.digest()).collect();
        self.tell(link, Update::Serving { lanes: 1, bundles });
        self.load = full;
        self.offer(link);
        assert!(self.sent.len() <= before + 1);
        self.sent.split_off(before).pop()
    }

    /// The server offers both versions, unless it has been contradicted on the first.
    pub fn offer(&mut self, link: LinkId) {
        let (server, first) = (self.servers[&link], self.versions[0].digest());
        let class = self.classes.get(server).copied().flatten();
        let (is_reloading, fence) = (self.reloading.contains(&server), self.fenced.get(&server));
        let held = &self.versions[..2 - usize::from(self.without_second.contains(&server))];
        let offered = &held[usize::from(is_reloading || fence.is_some())..];
        let updates = [
            class.map(Update::Class),
            is_reloading.then_some(Update::Rechecking(first)),
            fence.map(|&id| Update::FailedRecheck(first, id)),
            Some(Update::Serving {
                lanes: LANES,
                bundles: offered.iter().map(|it| it.digest()).collect(),
            }),
        ];
        updates.into_iter().flatten().for_each(|update| self.tell(link, update));
    }

    fn accept(&mut self, link: LinkId, server: usize) {
        if self.asleep.contains(&server) {
            self.unanswered.insert(link, server);
        } else {
            self.servers.insert(link, server);
            self.live.insert(link);
            self.offer(link);
        }
    }

    pub fn wake(&mut self) {
        self.asleep.clear();
        for (link, server) in std::mem::take(&mut self.unanswered) {
            self.accept(link, server);
        }
    }

    fn announce(&mut self, server: usize) {
        self.links_to(server).into_iter().for_each(|link| self.offer(link));
    }

    fn links_to(&self, server: usize) -> Vec<LinkId> {
        self.servers.iter().filter(|it| *it.1 == server).map(|it| *it.0).collect()
    }

    pub fn link_to(&self, server: usize) -> LinkId {
        self.links_to(server).pop().unwrap()
    }

    pub fn end_reloads(&mut self) {
        std::mem::take(&mut self.reloading).into_iter().for_each(|server| self.announce(server));
    }

    /// It forgets all that it was told.
    pub fn restart(&mut self, server: usize) {
        self.reloading.remove(&server);
        self.remembered.retain(|it| it.0 != server);
        self.fenced.remove(&server);
        self.handle(Event::LinkDown(self.link_to(server)));
    }

    pub fn list(&mut self, servers: &[usize]) {
        self.handle(Event::Fleet(Arc::new(ring_of(servers))));
    }

    fn store(&mut self, rechecks: Vec<FailedRecheck>) {
        let (failed, mut open): (_, Vec<_>) =
            rechecks.into_iter().partition(|it| it.verdict == Verdict::Failed);
        open.retain(|it| it.verdict != Verdict::Cleared);
        let accused =
            |it: FailedRecheck| Accused { id: it.id, culprit: it.culprit(), verdict: it.verdict };
        (self.failed, self.accused) = (failed, open.into_iter().map(accused).collect());
    }

    /// Does what a server would with a message about its outputs.
    fn heed(&mut self, server: usize, message: ToServer<i64>) {
        let code = self.versions[0].clone();
        match message {
            ToServer::Disputed(_) => return self.reloaded.push(server),
            ToServer::Recheck(_) => {
                self.contradicted.push(server);
                self.reloading.insert(server);
            }
            ToServer::Remember(_, input) => {
                return self.remembered.extend(code.to_input(&input).map(|it| (server, it)));
            }
            ToServer::Forget(_, name) => {
                return self
                    .remembered
                    .retain(|it| (it.0, code.fingerprint(&it.1)) != (server, name));
            }
            ToServer::Summons(bundle) => {
                for (_, input) in self.remembered.clone().iter().filter(|it| it.0 == server) {
                    self.tell(self.link_to(server), Update::Appeals(bundle, code.to_bytes(input)));
                }
                return;
            }
            ToServer::Fence(bundle, id) if bundle == self.versions[0].digest() => {
                self.fenced.insert(server, id);
            }
            ToServer::Fence(..) => return,
            ToServer::Lift(id) => self.fenced.retain(|&it, own| (it, *own) != (server, id)),
            other => panic!("{other:?} is not sent from here"),
        }
        self.announce(server);
    }

    /// Runs the clock to `ms`, with every server alive but those in `frozen`.
    pub fn run_until(&mut self, ms: u64, frozen: &[LinkId]) {
        while self.now < Time::ZERO + Duration::from_millis(ms) {
            self.pause(1);
            for link in self.live.clone() {
                if !frozen.contains(&link) {
                    self.tell(link, Update::Heartbeat);
                }
            }
            while self.frontend.next_tick().is_some_and(|tick| tick <= self.now) {
                self.handle(Event::Tick);
            }
        }
    }

    /// Teaches the frontend that inference takes `service_ms`, then forgets those queries. Returns
    /// the time when it is done. That is too few for it to plan by the odds.
    pub fn warm_up(&mut self, service_ms: u64) -> u64 {
        self.warm_up_with(20, service_ms)
    }

    pub fn warm_up_with(&mut self, queries: i64, service_ms: u64) -> u64 {
        for input in 1_000_000..1_000_000 + queries {
            self.query_with(input, |query| query.exact_only = true);
            self.run_until(self.now_ms() + service_ms, &[]);
            let sent = std::mem::take(&mut self.sent);
            self.complete(&sent[0]);
            for Sent { link, job, .. } in &sent[1..] {
                self.tell(*link, Update::Dropped { job: job.id, why: DropReason::Cancelled });
            }
        }
        self.outcomes.clear();
        self.now_ms()
    }

    pub fn now_ms(&self) -> u64 {
        self.now.as_nanos() / 1_000_000
    }

    /// Time passes without the frontend running.
    pub fn pause(&mut self, ms: u64) {
        self.now = self.now + Duration::from_millis(ms);
    }

    pub fn outcome(&self, input: i64) -> Option<&Outcome> {
        self.outcomes.get(&input).map(|(outcome, _)| outcome)
    }

    pub fn handle(&mut self, event: Event<Multiply, i64>) {
        if let Event::LinkDown(link) = event {
            self.live.remove(&link);
        }
        self.frontend.handle(event, self.now);
        while let Some(action) = self.frontend.poll_action() {
            match action {
                Action::Connect { link, address }
                    if self.dead.contains(&address.parse().unwrap()) =>
                {
                    self.frontend.handle(Event::LinkDown(link), self.now)
                }
                Action::Connect { link, address } => self.accept(link, address.parse().unwrap()),
                Action::Disconnect(link, why) => {
                    self.unanswered.remove(&link);
                    self.disconnected.push((link, why));
                }
                Action::Send { link, message: ToServer::Run(job) } => {
                    let is_check = job.extra && job.start_by - job.sent_at == CHECK_TIME;
                    let owner = self.frontend.job_status(link, job.id).and_then(|it| {
                        it.client.copied().map(Owner::Client).or(it.group.map(Owner::Group))
                    });
                    self.owners.extend(owner.map(|it| (job.id, it)));
                    let sent = Sent { link, server: self.servers[&link], job };
                    if is_check && !self.shows_checks {
                        self.complete(&sent);
                    } else {
                        self.sent.push(sent);
                    }
                }
                Action::Send { message: ToServer::Cancel(job), .. } => self.cancelled.push(job),
                Action::Send { link, message: ToServer::Collect(_) } => {
                    self.asked_to_collect.push(link)
                }
                Action::Send { message: ToServer::Ping, .. } => {}
                Action::Send { link, message } => self.heed(self.servers[&link], message),
                Action::Fence(rechecks) => self.store(rechecks),
                Action::Share(suspects) => self.shared = suspects,
                Action::CrossedFloor(_) | Action::Found { .. } => {}
                Action::Respond { client, outcome } => {
                    let outcome = match outcome {
                        Ok(Answer { output, reconstruction: None }) => Outcome::Exact(output),
                        Ok(Answer { output, .. }) => Outcome::Rebuilt(output),
                        Err(Miss { refusal, cause }) => {
                            self.causes.insert(client, cause);
                            Outcome::Refused(refusal)
                        }
                    };
                    let entry = (outcome, self.now_ms());
                    assert!(self.outcomes.insert(client, entry).is_none(), "answered twice");
                }
            }
        }
    }
}
