//! A frontend on a hand-turned clock, with the test playing every server.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tailcut_core::frontend::*;
use tailcut_core::protocol::{DropReason, Job, JobId, Load, ToFrontend, ToServer, Update};
use tailcut_core::{Code, Digest, Fingerprint, ParitySize, Rebuilt, Role, SizeId, Time};

pub const DEADLINE_MS: u64 = 60;
const CHECK_TIME: Duration = Duration::from_secs(1);
pub const LANES: u16 = 10;
pub const RARE: i64 = 1 << 40;

/// The model multiplies by the version. Being linear, it is its own perfect parity model.
pub struct Multiply {
    pub version: u8,
    pub agreement: f32,
    pub sizes: Vec<ParitySize>,
    pub is_random: bool,
}

/// One size for each number of members, which takes this long.
pub fn sizes(time: impl Fn(usize) -> f32) -> Vec<ParitySize> {
    (1..=4).map(|members| ParitySize { members, time: time(members), agreement: 0.9 }).collect()
}

impl Multiply {
    pub fn new(version: u8) -> Self {
        Self { version, agreement: 0.9, is_random: false, sizes: sizes(|_| 1.0) }
    }
}

impl Code for Multiply {
    type Input = i64;
    type Output = i64;

    fn digest(&self) -> Digest {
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

    fn distance(&self, a: &i64, b: &i64) -> f32 {
        a.abs_diff(*b) as f32 / *a.max(b).max(&1) as f32
    }

    fn fingerprint(&self, input: &i64) -> Fingerprint {
        Fingerprint::new((*input as u64) << 8 | u64::from(self.version))
    }

    fn to_bytes(&self, input: &i64) -> Arc<[u8]> {
        input.to_le_bytes().into()
    }

    fn to_input(&self, bytes: &[u8]) -> Option<i64> {
        Some(i64::from_le_bytes(bytes.try_into().ok()?))
    }

    fn encode(&self, _: SizeId, members: &[i64]) -> i64 {
        members.iter().sum()
    }

    fn decode(&self, _: SizeId, _: usize, parity: &i64, outputs: &[Option<i64>]) -> Rebuilt<i64> {
        Rebuilt { output: parity - outputs.iter().flatten().sum::<i64>(), confidence: 0.9 }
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

pub struct Harness {
    pub frontend: Frontend<Multiply, i64>,
    pub versions: [Arc<Multiply>; 2],
    now: Time,
    pub servers: BTreeMap<LinkId, usize>,
    pub sent: Vec<Sent>,
    pub cancelled: Vec<JobId>,
    pub asked_to_collect: Vec<LinkId>,
    /// What every server reports of itself.
    pub load: Load,
    /// The part of each job's time that its server says was not spent there.
    pub round_trip: Duration,
    pub disconnected: Vec<(LinkId, Disconnect)>,
    /// Whether spot checks are among the jobs `sent`. If not, they get true answers at once.
    pub shows_checks: bool,
    /// The servers that refuse every connection.
    pub dead: Vec<usize>,
    pub reloaded: Vec<usize>,
    pub outvoted: Vec<usize>,
    pub acquitted: Vec<usize>,
    /// The inputs of the first version that servers keep, having been outvoted on them.
    pub charges: Vec<(usize, i64)>,
    /// Those that they have been acquitted on.
    pub past_charges: Vec<(usize, i64)>,
    /// Whether they add to those when they are outvoted again, as no older release does.
    pub keeps_evidence: bool,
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

    /// The same in a fleet of these `frontends`, of which it is "f".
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
            sent: Vec::new(),
            cancelled: Vec::new(),
            asked_to_collect: Vec::new(),
            load: Load::default(),
            round_trip: Duration::ZERO,
            disconnected: Vec::new(),
            shows_checks: false,
            dead: Vec::new(),
            reloaded: Vec::new(),
            outvoted: Vec::new(),
            acquitted: Vec::new(),
            charges: Vec::new(),
            past_charges: Vec::new(),
            keeps_evidence: false,
            shared: Vec::new(),
            causes: BTreeMap::new(),
            outcomes: BTreeMap::new(),
        };
        let server = |index: usize| ServerInfo {
            name: index.to_string().into(),
            address: index.to_string().into(),
            rack: (index % racks).to_string().into(),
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

    /// The first server that was sent this input returns its true output.
    pub fn answer(&mut self, input: i64) {
        self.complete(&self.jobs(input)[0]);
    }

    pub fn complete(&mut self, sent: &Sent) {
        self.reply(sent, sent.job.bundle, sent.job.input * i64::from(sent.job.bundle.0[0]));
    }

    pub fn reply(&mut self, sent: &Sent, bundle: Digest, output: i64) {
        let (queued, ran) = (Duration::ZERO, self.now - (sent.job.sent_at + self.round_trip));
        self.tell(sent.link, Update::Done { job: sent.job.id, bundle, output, queued, ran });
    }

    pub fn turn_away(&mut self, sent: &Sent) {
        self.tell(sent.link, Update::Dropped { job: sent.job.id, why: DropReason::Busy });
    }

    pub fn tell(&mut self, link: LinkId, update: Update<i64>) {
        self.handle(Event::Message { link, message: ToFrontend { load: self.load, update } });
    }

    /// The server offers both versions, and says if it was outvoted or is on parole.
    pub fn offer(&mut self, link: LinkId) {
        let has = |charges: &[(usize, i64)]| charges.iter().any(|it| it.0 == self.servers[&link]);
        let (is_out, has_past) = (has(&self.charges), has(&self.past_charges));
        if is_out {
            self.tell(link, Update::WasOutvoted(self.versions[0].digest()));
        }
        let bundles = self.versions.iter().map(|code| code.digest()).collect();
        self.tell(link, Update::Serving { lanes: LANES, bundles });
        if has_past && !is_out {
            self.tell(link, Update::Appeals(self.versions[0].digest(), Arc::default()));
        }
    }

    /// Runs the clock to `ms`, with every server alive but those in `frozen`.
    pub fn run_until(&mut self, ms: u64, frozen: &[LinkId]) {
        while self.now < Time::ZERO + Duration::from_millis(ms) {
            self.pause(1);
            for link in self.servers.keys().copied().collect::<Vec<_>>() {
                if !frozen.contains(&link) {
                    self.tell(link, Update::Heartbeat);
                }
            }
            if self.frontend.next_tick().is_some_and(|tick| tick <= self.now) {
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
        self.frontend.handle(event, self.now);
        while let Some(action) = self.frontend.poll_action() {
            match action {
                Action::Connect { link, address }
                    if self.dead.contains(&address.parse().unwrap()) =>
                {
                    self.frontend.handle(Event::LinkDown(link), self.now)
                }
                Action::Connect { link, address } => {
                    self.servers.insert(link, address.parse().unwrap());
                    self.offer(link);
                }
                Action::Disconnect(link, why) => self.disconnected.push((link, why)),
                Action::Send { link, message: ToServer::Run(job) } => {
                    let is_check = job.extra && job.start_by - job.sent_at == CHECK_TIME;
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
                Action::Send {
                    message:
                        ToServer::Recheck(_)
                        | ToServer::Fence(..)
                        | ToServer::Lift(_)
                        | ToServer::Epochs(_),
                    ..
                } => {}
                Action::Send { message: ToServer::Recall(_), .. } => {
                    panic!("it is not sent from here")
                }
                Action::Send { link, message: ToServer::Disputed(dispute) } => {
                    let server = self.servers[&link];
                    let Some(evidence) = dispute.outvoted_on else {
                        self.reloaded.push(server);
                        continue;
                    };
                    self.outvoted.push(server);
                    let charge = (server, self.versions[0].to_input(&evidence.input).unwrap());
                    if self.keeps_evidence && !self.charges.contains(&charge) {
                        self.past_charges.retain(|&it| it != charge);
                        self.charges.push(charge);
                    }
                }
                Action::Send { link, message: ToServer::Acquitted(_, name) } => {
                    let (server, code) = (self.servers[&link], self.versions[0].clone());
                    self.acquitted.push(server);
                    let is_it =
                        |it: &(usize, i64)| (it.0, code.fingerprint(&it.1)) == (server, name);
                    if let Some(at) = self.charges.iter().position(is_it) {
                        self.past_charges.push(self.charges.remove(at));
                        self.offer(link);
                    }
                }
                Action::Send { link, message: ToServer::Summons(bundle) } => {
                    let server = self.servers[&link];
                    let is_out = self.charges.iter().any(|it| it.0 == server);
                    let kept = if is_out { &mut self.charges } else { &mut self.past_charges };
                    if let Some(at) = kept.iter().position(|it| it.0 == server) {
                        let input = self.versions[0].to_bytes(&kept[at].1);
                        kept[at..].rotate_left(1);
                        self.tell(link, Update::Appeals(bundle, input));
                    }
                }
                Action::Share(suspects) => self.shared = suspects,
                Action::CrossedFloor(_) | Action::Differed { .. } | Action::Shunned { .. } => {}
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
