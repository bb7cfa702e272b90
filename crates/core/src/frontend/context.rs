//! What every part of a frontend needs in order to send a job.

use std::collections::VecDeque;
use std::time::Duration;

use rand::SeedableRng;
use rand_pcg::Pcg32;

use super::api::{Action, Tenant};
use super::config::Config;
use super::congestion::Congestion;
use super::cpu_only::CpuOnly;
use super::servers::{Flight, Pace, Servers};
use super::versions::Versions;
use crate::protocol::{Job, JobId, LinkId, Priority, ToServer};
use crate::{Code, Digest, Role, Time};

/// Even a job that is not watched for stalls has this, so that a hang is not taken for a dead link.
pub const SLOWEST_HEARTBEAT: Duration = Duration::from_millis(500);
/// No client waits for a check, so it has this long to start.
pub const CHECK_TIME: Duration = Duration::from_secs(1);

pub struct Context<C: Code, T> {
    pub servers: Servers,
    pub versions: Versions<C>,
    pub cpu_only: CpuOnly,
    pub congestion: Congestion,
    pub actions: VecDeque<Action<C, T>>,
    pub rng: Pcg32,
    last_id: u64,
}

impl<C: Code, T> Context<C, T> {
    pub fn new(config: &Config) -> Self {
        Self {
            servers: Servers::new(config.name.clone()),
            versions: Versions::new(config),
            cpu_only: CpuOnly::default(),
            congestion: Congestion::default(),
            actions: VecDeque::new(),
            rng: Pcg32::seed_from_u64(config.seed),
            last_id: 0,
        }
    }

    pub fn fresh_id(&mut self) -> JobId {
        self.last_id += 1;
        JobId(self.last_id)
    }

    pub fn send(&mut self, link: LinkId, message: ToServer<C::Input>) {
        self.actions.push_back(Action::Send { link, message });
    }

    pub fn launch(&mut self, link: LinkId, job: Job<C::Input>, flight: Flight, pace: Option<Pace>) {
        let bytes =
            self.versions.get(job.bundle).map_or(0, |it| it.code.bytes(job.role, &job.input));
        let bytes = self.congestion.send(bytes, job.sent_at);
        self.servers.launch(link, Flight { bytes, ..flight }, pace);
        self.send(link, ToServer::Run(job));
    }

    /// Runs an input for no client.
    pub fn launch_check(
        &mut self,
        (link, priority): (LinkId, Priority),
        (bundle, role): (Digest, Role),
        (input, tenant): (C::Input, Tenant),
        now: Time,
    ) -> JobId {
        let id = self.fresh_id();
        let version = self.versions.get(bundle).filter(|_| !self.cpu_only.is_empty());
        let cpu_only =
            version.is_some_and(|it| self.cpu_only.contains(it.code.fingerprint(&input), now));
        let job = Job {
            id,
            bundle,
            role,
            input,
            tenant: tenant.0,
            sent_at: now,
            start_by: now + CHECK_TIME,
            patience: CHECK_TIME,
            width: 1,
            borrows_at: None,
            tenant_millilanes: 0,
            displaces: false,
            extra: true,
            priority,
            heartbeat: Some(SLOWEST_HEARTBEAT),
            quiet: Duration::ZERO,
            cpu_only,
            keep: None,
        };
        let timing = self.versions.get(bundle).and_then(|it| it.latency.measured(role));
        let takes = timing.map_or(Duration::ZERO, |it| it.median);
        let flight = Flight::of(&job, job.start_by + 2 * takes);
        self.launch(link, job, flight, None);
        id
    }
}
