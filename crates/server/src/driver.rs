//! The serving loop: hands the core what happened, and does what it asks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use bytes::Bytes;
use tailcut_bundle::others::MAX_OUTPUT_BYTES;
use tailcut_core::protocol::{
    Class, DropReason, Load, RanOn, RecheckId, ToFrontend, ToServer, Update, Version,
};
use tailcut_core::rumours::Rumours;
use tailcut_core::server::{Action, Event, PeerId, Rechecks, Server};
use tailcut_core::{Digest, Output};
use tailcut_fleet::{Announcement, Findings, Notice, Partners, Pushes, Reproduced, Withdrawn};
use tailcut_observe::metrics::ServerSnapshot;
use tailcut_secure::Stream;
use tailcut_wire::{Heard, Link, LinkError, Links, now};
use tokio::sync::watch;

use crate::evidence::KeptEvidence;
use crate::examiner::News;
use crate::fences::Fences;
use crate::gate::Gate;
use crate::jobs::Jobs;
use crate::mailbox::Command;
use crate::meter;
use crate::model::{Inference, Model, Outcome};
use crate::send_queue::SendQueue;
use crate::settings::Settings;

/// A job's input, and the model that it named if we had it. Holding the model keeps a bundle loaded
/// for exactly as long as queued jobs need it.
#[derive(Clone)]
struct Work {
    model: Option<Arc<Model>>,
    input: Bytes,
}

pub struct Driver {
    core: Server<Work, Output>,
    links: Links<ToServer<Bytes>, Stream>,
    send_queue: SendQueue,
    commands: Receiver<Command>,
    models: Vec<Arc<Model>>,
    fences: Fences,
    evidence: KeptEvidence,
    rumours: Rumours,
    announcement: Option<Announcement>,
    reproduced: Reproduced,
    /// Where each link comes from.
    addresses: BTreeMap<u64, SocketAddr>,
    /// By link, as in [`Notice::ClosesWith`].
    processes: BTreeMap<u64, Option<String>>,
    jobs: Jobs,
    /// Those that no lane needs.
    spare_cores: usize,
    gate: Box<dyn Gate>,
    started: Instant,
    counts: ServerSnapshot,
    peers_seen: u64,
    /// Those that have greeted us, and are still connected.
    frontends: BTreeSet<PeerId>,
    /// The links whose certificates are not a frontend's, such as a command's.
    guests: BTreeSet<u64>,
    pub findings: watch::Sender<Findings>,
    pub pushes: Pushes,
    pub partners: Partners,
    stopping: bool,
}

impl Driver {
    pub fn new(
        settings: &Settings,
        class: Class,
        links: Links<ToServer<Bytes>, Stream>,
        commands: Receiver<Command>,
        jobs: Jobs,
        gate: Box<dyn Gate>,
    ) -> Self {
        let (lanes, room) = (settings.lanes(), settings.max_queued_bytes);
        let is_on_cores = settings.is_on_cores() && gate.allows_stops();
        // An idle lane is an idle core only if each has one, within any CPU quota.
        let can_share: fn(&Work, _) -> _ =
            match is_on_cores && settings.workers() == usize::from(lanes) {
                true => |work, role| work.model.as_ref().is_some_and(|it| it.can_share(role)),
                false => |_, _| false,
            };
        Self {
            core: (if settings.batches { Server::with_batches(lanes) } else { Server::new(lanes) })
                .of_class(class)
                .on_cores(is_on_cores)
                .sharing(can_share)
                .behind_backend(settings.backend.backend.is_some())
                .measuring_outputs(Output::bytes)
                .tolerating(settings.tolerance().between_servers())
                .queueing_at_most(room, |work: &Work| work.input.len()),
            links,
            send_queue: SendQueue::new(room.max(MAX_OUTPUT_BYTES)),
            commands,
            models: Vec::new(),
            fences: Fences::default(),
            evidence: KeptEvidence::default(),
            rumours: Rumours::of_server(),
            announcement: None,
            reproduced: Reproduced::new(),
            addresses: BTreeMap::new(),
            processes: BTreeMap::new(),
            jobs,
            spare_cores: settings.cores().saturating_sub(lanes.into()),
            gate,
            started: Instant::now(),
            counts: ServerSnapshot { lanes, ..ServerSnapshot::default() },
            peers_seen: 0,
            frontends: BTreeSet::new(),
            guests: BTreeSet::new(),
            findings: watch::Sender::new(Findings {
                awaits_greeting: true,
                has_no_frontend: true,
                ..Findings::default()
            }),
            pushes: Pushes::default(),
            partners: Partners::default(),
            stopping: false,
        }
    }

    pub fn run(mut self) -> io::Result<()> {
        while !(self.stopping && self.core.is_idle()) {
            let can_send = self.send_queue.can_release(|it| self.links.backlog(it.0));
            match can_send || !self.jobs.outcomes.is_empty() {
                true => self.links.check()?,
                false => self.links.wait()?,
            }
            self.hear();
            // After a freeze, the cancellations of what is queued are still on the sockets.
            if self.links.is_stale(now()) {
                self.links.check()?;
                self.hear();
            }
            if let Some(announcement) = self.announcement.as_ref().and_then(|it| it.corrected()) {
                self.execute(Command::Announce(announcement.into()));
            }
            self.act()?;
        }
        Ok(())
    }

    /// Frees lanes first, so that new jobs are judged against what is really running.
    fn hear(&mut self) {
        while let Ok(command) = self.commands.try_recv() {
            self.execute(command);
        }
        self.jobs.collect();
        self.jobs
            .overruns
            .drain(..)
            .for_each(|lane| self.core.handle(Event::Overran { lane }, now()));
        for (lane, saved) in self.jobs.helped.drain(..) {
            self.core.handle(Event::Helped { lane, saved }, now());
        }
        for (stop, lane) in self.jobs.stopping.drain(..) {
            self.core.handle(Event::Stopping { lane, stop }, now());
        }
        for (stop, has_hung) in self.jobs.stopped.drain(..) {
            self.core.handle(Event::Stopped { stop, has_hung }, now());
        }
        self.jobs.outcomes.drain(..).for_each(|outcome| self.gate.finish(outcome, now()));
        while let Some(Outcome { lane, mut result, ran_on }) = self.gate.release(now()) {
            let model = result.as_ref().ok().and_then(|(bundle, _)| self.model(*bundle));
            if model.is_some_and(|it| !it.may_send(ran_on)) {
                result = Err(match ran_on {
                    RanOn::CpuAfterFailure => DropReason::BackendFailed,
                    _ => DropReason::NotServing,
                });
            }
            self.core.handle(Event::Finished { lane, result, ran_on }, now());
        }
        while let Some(heard) = self.links.next_heard() {
            let event = match heard {
                Heard::Greeted(peer) => {
                    if self.frontends.insert(PeerId(peer)) && self.frontends.len() == 1 {
                        self.findings.send_modify(|it| {
                            (it.awaits_greeting, it.has_no_frontend) = (false, false)
                        });
                    }
                    self.announce_to(peer);
                    Event::Connected(PeerId(peer))
                }
                Heard::Message(
                    peer,
                    ToServer::Disputed(_)
                    | ToServer::Recheck(_)
                    | ToServer::Summons(_)
                    | ToServer::Remember(..)
                    | ToServer::Forget(..)
                    | ToServer::Failures(_)
                    | ToServer::Fence(..)
                    | ToServer::Lift(_),
                ) if self.guests.contains(&peer) => {
                    tracing::warn!(
                        "ignored a verdict, as its certificate lacks `frontend.tailcut`"
                    );
                    continue;
                }
                Heard::Message(_, ToServer::Disputed(dispute)) => {
                    let is_heeded = self.model(dispute.bundle).is_some_and(|it| it.heeds(&dispute));
                    self.counts.disputes += u64::from(is_heeded);
                    continue;
                }
                Heard::Message(_, ToServer::Recheck(recheck)) => {
                    if let Some(model) = self.model(recheck.bundle).cloned() {
                        model.examiner.recheck(recheck);
                        self.counts.disputes += 1;
                        self.serve(self.models.clone());
                    }
                    continue;
                }
                Heard::Message(_, ToServer::Remember(bundle, input)) => {
                    if let Some(model) = self.model(bundle).cloned() {
                        self.evidence.keep(&model.bundle, &input);
                    }
                    continue;
                }
                Heard::Message(peer, ToServer::Summons(bundle)) => {
                    // A frontend of version 6 would give a file to servers that fail on it.
                    let is_old = self.links.version(peer) < Some(Version::V7);
                    let code = self.model(bundle).map(|it| it.bundle.clone());
                    let is_row = |it: &[u8]| {
                        code.as_ref().is_some_and(|code| !code.manifest().input.is_file(it))
                    };
                    for input in self.evidence.inputs(bundle).filter(|it| !is_old || is_row(it)) {
                        let (load, update) = (Load::default(), Update::Appeals(bundle, input));
                        self.links.send(peer, &ToFrontend::<Output> { load, update });
                    }
                    // Its answer has our true load.
                    Event::Message { peer: PeerId(peer), message: ToServer::Ping }
                }
                Heard::Message(_, ToServer::Forget(_, input)) => {
                    self.evidence.forget(input);
                    continue;
                }
                Heard::Message(peer, ToServer::Failures(rumours)) => {
                    self.rumours.add_peer(peer);
                    self.rumours.hear(rumours.iter().copied());
                    continue;
                }
                Heard::Message(_, ToServer::Fence(bundle, id)) => {
                    self.fence(bundle, id);
                    continue;
                }
                Heard::Message(_, ToServer::Lift(id)) => {
                    self.lift_fence(id);
                    continue;
                }
                Heard::Message(peer, ToServer::Epochs(bytes)) => {
                    match Notice::decode(&bytes) {
                        Some(Notice::Lease(lease)) => {
                            if !lease.is_held {
                                self.models.iter().for_each(|it| it.used.store(true, Relaxed));
                            }
                            self.partners.note(lease);
                        }
                        Some(Notice::ClosesWith(it)) => _ = self.processes.insert(peer, it),
                        None => self.pushes.pass_on_epoch(bytes),
                    }
                    continue;
                }
                Heard::Message(peer, message) => {
                    Event::Message { peer: PeerId(peer), message: self.attach_model(message) }
                }
                Heard::Closed(peer, why) => {
                    if !matches!(why, LinkError::Closed | LinkError::Io(_)) {
                        tracing::warn!("dropped a frontend's connection: {why}");
                    }
                    if self.frontends.remove(&PeerId(peer)) && self.frontends.is_empty() {
                        self.findings.send_modify(|it| it.has_no_frontend = true);
                    }
                    self.addresses.remove(&peer);
                    self.guests.remove(&peer);
                    self.rumours.remove_peer(peer);
                    if let Some(process) = self.processes.remove(&peer).flatten()
                        && matches!(why, LinkError::Closed)
                    {
                        self.pushes.pass_on_end(process);
                    }
                    Event::Disconnected(PeerId(peer))
                }
            };
            self.core.handle(event, now());
        }
    }

    fn execute(&mut self, command: Command) {
        match command {
            Command::Connected(socket) => {
                self.peers_seen += 1;
                self.guests.extend((!socket.may_be_a_frontend()).then_some(self.peers_seen));
                self.addresses.extend(socket.socket().peer_addr().map(|it| (self.peers_seen, it)));
                self.links.insert(self.peers_seen, Link::accepted(socket));
            }
            Command::Serve(_) if self.stopping => {}
            Command::Serve(models) => self.serve(models),
            Command::AnnounceReproduced(reproduced) => {
                self.reproduced = reproduced;
                if let Some(announcement) = self.announcement.take() {
                    self.execute(Command::Announce(announcement.into()));
                }
            }
            Command::Announce(mut announcement) => {
                announcement.reproduced = self.reproduced.clone();
                self.announcement = Some(*announcement);
                self.frontends.clone().into_iter().for_each(|peer| self.announce_to(peer.0));
            }
            Command::Examined(News::Changed) => self.serve(self.models.clone()),
            Command::Examined(News::FailedRecheck(bundle, id)) => self.fence(bundle, id),
            Command::Examined(News::WasWrong(how)) => {
                self.counts.lapses += 1;
                self.findings.send_modify(|findings| findings.was_wrong = Some(how));
            }
            Command::Ran(outcome) => self.gate.finish(outcome, now()),
            Command::Snapshot(reply) => {
                self.counts.uptime_s = self.started.elapsed().as_secs_f64();
                self.counts.demand_s = self.core.demand().as_secs_f64();
                _ = reply.send(self.counts.clone());
            }
            Command::Drain => {
                self.counts.draining = true;
                self.serve(self.models.clone());
            }
            Command::Stop => {
                self.stopping = true;
                self.serve(Vec::new());
            }
        }
    }

    fn model(&self, bundle: Digest) -> Option<&Arc<Model>> {
        self.models.iter().find(|it| it.bundle.digest() == bundle)
    }

    fn fence(&mut self, bundle: Digest, id: RecheckId) {
        if self.fences.add(bundle, id) {
            self.serve(self.models.clone());
        }
    }

    fn lift_fence(&mut self, id: RecheckId) {
        for bundle in self.fences.lift(id) {
            if let Some(model) = self.model(bundle).filter(|_| !self.fences.are_on(bundle)) {
                model.examiner.lift_fence();
            }
            self.serve(self.models.clone());
        }
    }

    /// It goes ahead of what the core has to say, so a frontend never acts on an offer without it.
    fn announce_to(&mut self, peer: u64) {
        let Some(announcement) = &self.announcement else { return };
        let update = Update::Epochs(announcement.encode_for(self.addresses.get(&peer).copied()));
        self.links.send(peer, &ToFrontend::<Output> { load: Load::default(), update });
    }

    fn serve(&mut self, models: Vec<Arc<Model>>) {
        let fenced = models.iter().filter(|it| self.fences.are_on(it.bundle.digest()));
        fenced.for_each(|it| it.examiner.fence());
        let running = models.iter().filter(|it| it.examiner.is_rechecking());
        let running = running.map(|it| it.bundle.digest()).collect();
        self.core.handle(Event::Rechecks(Rechecks { running, failed: self.fences.all() }), now());
        if models.iter().any(|it| it.bundle.graph(tailcut_core::Role::Model).rounds_coarsely) {
            self.core.expect_saturating_peers(now());
        }
        let sound = models.iter().filter(|it| it.takes_jobs());
        self.core.handle(Event::Serving(sound.map(|it| it.bundle.digest()).collect()), now());
        self.models = models;
        self.report_standing();
    }

    fn report_standing(&mut self) {
        let mut withdrawn = Withdrawn::new();
        (self.counts.versions, self.counts.withdrawn) = Default::default();
        for Model { bundle, examiner, .. } in self.models.iter().map(Arc::as_ref) {
            let (model, version) = (&bundle.manifest().model, &bundle.manifest().version);
            let Some(why) = examiner.trouble() else {
                self.counts.versions.push((model.clone(), version.clone()));
                continue;
            };
            withdrawn.insert(bundle.digest_hex().into(), why);
            self.counts.withdrawn.push((model.clone(), version.clone()));
        }
        let serving = self.models.iter().filter(|it| it.takes_jobs());
        // A promotion waits for the backend, so a canary does not count as served.
        let serving = serving.filter(|it| !it.is_on_trial.load(Relaxed));
        let serving = serving.map(|it| it.bundle.digest_hex().to_owned());
        let on_cpu = serving.filter(|it| withdrawn.contains_key(it)).collect();
        let cannot_reload = self.models.iter().filter(|it| it.examiner.cannot_reload());
        let cannot_reload = cannot_reload.map(|it| it.bundle.digest_hex().to_owned()).collect();
        self.findings.send_modify(|it| {
            (it.withdrawn, it.on_cpu, it.cannot_reload) = (withdrawn, on_cpu, cannot_reload)
        });
    }

    fn attach_model(&self, message: ToServer<Bytes>) -> ToServer<Work> {
        match message {
            ToServer::Cancel(job) => ToServer::Cancel(job),
            ToServer::Recheck(recheck) => ToServer::Recheck(recheck),
            ToServer::Fence(bundle, id) => ToServer::Fence(bundle, id),
            ToServer::Lift(id) => ToServer::Lift(id),
            ToServer::Epochs(list) => ToServer::Epochs(list),
            ToServer::Disputed(dispute) => ToServer::Disputed(dispute),
            ToServer::Forget(bundle, input) => ToServer::Forget(bundle, input),
            ToServer::Remember(bundle, input) => ToServer::Remember(bundle, input),
            ToServer::Summons(bundle) => ToServer::Summons(bundle),
            ToServer::Collect(tag) => ToServer::Collect(tag),
            ToServer::Failures(rumours) => ToServer::Failures(rumours),
            ToServer::Ping => ToServer::Ping,
            ToServer::Run(job) => {
                let model = self.models.iter().find(|model| model.can_run(&job)).cloned();
                ToServer::Run(job.map_input(|input| Work { model, input }))
            }
        }
    }

    fn act(&mut self) -> io::Result<()> {
        let embedded = self.models.iter().filter_map(|it| it.embedded.as_ref());
        let in_probes: usize = embedded.map(|it| it.in_probes()).sum();
        self.core.handle(Event::Checking(in_probes.saturating_sub(self.spare_cores)), now());
        self.core.handle(Event::Tick, now());
        while let Some(action) = self.core.poll_action(now()) {
            meter::count(&mut self.counts.jobs, &action);
            match action {
                Action::Send { peer, mut message } => {
                    // While draining we offer nothing, yet the core still takes what comes.
                    if let Update::Serving { bundles, .. } = &mut message.update {
                        bundles.retain(|_| !self.counts.draining);
                    }
                    if let Some(message) = self.send_queue.hold(peer, message) {
                        self.links.send(peer.0, &message);
                    }
                }
                Action::Start { lane, role, input: Work { model: Some(model), input }, .. } => {
                    let inference = Inference::new(
                        lane,
                        model,
                        role,
                        input,
                        self.core.yields(lane),
                        self.core.is_cpu_only(lane),
                        self.core.slack(lane, now()),
                    );
                    self.gate.start(&inference, now());
                    self.jobs.add(inference);
                }
                Action::Stop { lane } if self.gate.allows_stops() => self.jobs.cancel(lane),
                Action::Stop { .. } => {}
                Action::Resize { lane, lanes } => self.jobs.resize(lane, lanes),
                Action::Start { lane, .. } => {
                    self.core.handle(
                        Event::Finished {
                            lane,
                            result: Err(DropReason::NotServing),
                            ran_on: RanOn::Usual,
                        },
                        now(),
                    );
                }
            }
        }
        self.jobs.start(|socket| self.links.wake_on(socket));
        while let Some((peer, message)) = self.send_queue.release(|peer| self.links.backlog(peer.0))
        {
            self.links.send(peer.0, &message);
        }
        for (peer, rumours) in self.rumours.tell(|peer| self.links.backlog(peer), now()) {
            let (load, update) = (Load::default(), Update::Failures(rumours));
            self.links.send(peer, &ToFrontend::<Output> { load, update });
        }
        let wake_at = [
            self.core.next_tick(),
            self.rumours.next_tick(),
            self.gate.end_turn()?,
            self.jobs.next_look(),
        ];
        self.links.end_turn(wake_at.into_iter().flatten().min())
    }
}
