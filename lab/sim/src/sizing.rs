//! The fleet for a rate and a deadline, from what one photo costs (journal 4300).

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tailcut_core::{ParitySize, Scaling, WIDEST};
use tailcut_workload::{Job, Workload};

use crate::Settings;
use crate::command::ASSUMED_SIGMA;
use crate::plan::{Need, bisect};

/// The most of their time that cores may be busy, whatever the simulator would allow.
const SERVER_LOAD: f64 = 0.8;
const FRONTEND_LOAD: f64 = 0.6;
/// A fleet has at least this many of each kind of node, so that one can stall or be lost.
const FEWEST_NODES: usize = 2;
/// A frontend's CPU besides decoding, as on the virtual machines of benchmarks/network.md.
const FRONTEND_MS_A_PHOTO: f64 = 0.25;
const FRONTEND_MS_A_KB: f64 = 0.002;
/// A server's CPU besides decoding and the model.
const SERVER_MS_A_PHOTO: f64 = 0.3;
/// What checks and second jobs add to a server's CPU and to the bytes that it is sent.
const OVERHEAD: f64 = 1.08;
/// With no traffic at all, a server checks itself with so many inferences a second, and a frontend
/// takes so much CPU in a second.
const IDLE_SERVER_RATE: f64 = 1.0;
const IDLE_FRONTEND_MS: f64 = 15.0;
/// A larger fleet is simulated as a slice of this size, and scaled up.
const MOST_BUSY_LANES: f64 = 96.0;
const MOST_RATE: f64 = 10_000.0;
const QUERIES: f64 = 40_000.0;
/// A deadline that is advised still fits if the model is next timed so much slower.
const TIMING_NOISE: f64 = 1.25;
const LONGEST_DEADLINE_MS: f64 = 60_000.0;

/// What a photo costs apart from the model, on average.
#[derive(Clone, Debug, Default)]
pub struct Photos {
    pub upload_kb: f64,
    /// A job and its output.
    pub job_kb: f64,
    /// Decoding in a server's lane, and at a frontend.
    pub lane_ms: f64,
    pub frontend_ms: f64,
    /// Each photo's time at its frontend, in rising order.
    pub delays_ms: Vec<f64>,
}

/// The model's time for one query.
#[derive(Clone, Copy, Debug)]
pub struct Speed {
    pub one_core_ms: f64,
    /// How many times as long as they were timed its jobs take on a server.
    pub slowdown: f64,
    /// See [`Scaling`]. It is `None` if a job cannot have several cores.
    pub serial_share: Option<f64>,
    /// Servers cannot lend it cores, so each lane has its `--inference-threads` for good.
    pub needs_threads: bool,
}

impl Speed {
    pub fn on_one_core(one_core_ms: f64, slowdown: f64) -> Self {
        Self { one_core_ms, slowdown, serial_share: None, needs_threads: false }
    }
}

#[derive(Clone)]
pub struct Question {
    pub rate: f64,
    pub deadline_ms: f64,
    pub most_missed: f64,
    pub speed: Speed,
    pub photos: Photos,
    pub settings: Settings,
}

#[derive(Debug, Serialize)]
pub struct Fleet {
    pub servers: usize,
    pub cores_per_server: usize,
    pub server_cores: usize,
    pub frontends: usize,
    pub cores_per_frontend: usize,
    pub frontend_cores: usize,
    /// What one sends or receives, whichever is more.
    pub mbit_per_frontend: f64,
    /// The mean size of the uploads that this is for.
    pub upload_kb: f64,
    /// Of the whole fleet, idle time included.
    pub core_hours_per_million: f64,
    /// These three are for each photo, as `bench` measures them.
    pub server_cpu_ms: f64,
    pub frontend_cpu_ms: f64,
    pub kb_between_nodes: f64,
    /// Simulated, as the next is.
    pub missed: f64,
    /// The share of answers that have the model's own label, which reconstructions lower.
    pub unchanged: f64,
}

#[derive(Serialize)]
pub struct Answer {
    rate: f64,
    deadline_ms: f64,
    cores_per_job: u8,
    /// On those cores, and on one.
    model_ms: f64,
    one_core_ms: f64,
    /// For that flag of the servers, if they need it.
    inference_threads: Option<u8>,
    fleet: Option<Fleet>,
    /// Only if it is smaller.
    pub fleet_with_parity: Option<Fleet>,
    deadline_that_fits_ms: Option<f64>,
    /// The share of photos that take too long to decode, if that is more than may be missed.
    too_large: Option<f64>,
}

impl Question {
    pub fn answer(&self, may_get_parity: bool) -> Result<Answer> {
        let fleet = self.fleet()?;
        let could_be_smaller =
            fleet.as_ref().is_none_or(|it| it.servers > self.fewest_servers(self.rate));
        let with_parity = match may_get_parity && could_be_smaller && self.is_tight() {
            true => self.with_usual_parity().fleet()?,
            false => None,
        };
        let is_smaller = |other: &Fleet| fleet.as_ref().is_none_or(|it| other.servers < it.servers);
        Ok(Answer {
            rate: self.rate,
            deadline_ms: self.deadline_ms,
            cores_per_job: self.width(),
            model_ms: self.speed.one_core_ms / self.model_speedup(),
            one_core_ms: self.speed.one_core_ms,
            inference_threads: Some(self.width()).filter(|&it| self.speed.needs_threads && it > 1),
            fleet_with_parity: with_parity.filter(is_smaller),
            deadline_that_fits_ms: if fleet.is_none() { self.deadline_that_fits()? } else { None },
            too_large: Some(self.too_large()).filter(|&it| it > self.most_missed),
            fleet,
        })
    }

    /// The smallest that meets the deadline, unless none of up to three times the load does.
    fn fleet(&self) -> Result<Option<Fleet>> {
        // Rebuilding has its ceiling, so most jobs must have time for the model itself.
        if self.job_ms() > self.time_left_ms() {
            return Ok(None);
        }
        let Slice { workload, scale, fewest } = self.slice()?;
        let on = |servers| Need::on(servers, &workload, &self.settings(), self.most_missed);
        let mut need = on(fewest);
        if !need.meets_target {
            need = bisect(fewest, workload.fleet.servers, on);
        }
        let servers = match need.servers == fewest {
            true => self.fewest_servers(self.rate),
            false => (need.servers as f64 * scale).ceil() as usize,
        };
        Ok(need.meets_target.then(|| self.with_frontends(servers, &need)))
    }

    /// The shortest that a fleet surely meets, in round figures.
    fn deadline_that_fits(&self) -> Result<Option<f64>> {
        let mut slower = self.clone();
        slower.speed.one_core_ms *= TIMING_NOISE;
        slower.deadline_ms =
            self.deadline_ms.max(1.5 * slower.shortest_job_ms() + self.usual_delay_ms());
        while slower.deadline_ms < LONGEST_DEADLINE_MS {
            let step = if slower.deadline_ms < 30.0 { 2.0 } else { 10.0 };
            slower.deadline_ms = (1.1 * slower.deadline_ms / step).ceil() * step;
            let Slice { workload, .. } = slower.slice()?;
            let servers = workload.fleet.servers;
            if Need::on(servers, &workload, &self.settings(), self.most_missed).meets_target {
                return Ok(Some(slower.deadline_ms.min(LONGEST_DEADLINE_MS)));
            }
        }
        Ok(None)
    }

    /// Whether a parity model could save anything: it covers a stall when a second job has no time.
    fn is_tight(&self) -> bool {
        self.time_left_ms() < 3.0 * self.job_ms()
    }

    /// With a parity model like those that training makes.
    fn with_usual_parity(&self) -> Self {
        let size =
            |(members, time, agreement)| (ParitySize { members, time, agreement }, Job::Query);
        let sizes = [(4, 1.2, 0.7), (3, 1.2, 0.8), (2, 1.2, 0.85), (1, 0.5, 0.8), (1, 0.35, 0.7)];
        let mut settings = self.settings.clone();
        settings.sizes = sizes.map(size).into();
        settings.machines.parity_bytes = vec![settings.machines.row_bytes; sizes.len()];
        (settings.group_size, settings.losses_covered, settings.agreement) = (4, 1, 0.75);
        Self { settings, ..self.clone() }
    }

    /// The share of photos that no fleet answers in time, for their decoding.
    fn too_large(&self) -> f64 {
        let (all, left_ms) = (&self.photos.delays_ms, self.deadline_ms - self.job_ms());
        all.iter().filter(|&&it| it > left_ms.max(0.0)).count() as f64 / all.len().max(1) as f64
    }

    fn settings(&self) -> Settings {
        let mut settings = self.settings.clone();
        settings.use_cores();
        settings
    }

    fn one_core_job_ms(&self) -> f64 {
        self.speed.slowdown * (self.speed.one_core_ms + self.photos.lane_ms) + SERVER_MS_A_PHOTO
    }

    /// Of a whole job, whose decoding has one core.
    fn serial_share(&self) -> Option<f64> {
        let Speed { one_core_ms, slowdown, serial_share, .. } = self.speed;
        Some(1.0 - (1.0 - serial_share?) * slowdown * one_core_ms / self.one_core_job_ms())
    }

    fn scaling(&self) -> Scaling {
        self.serial_share().map_or(Scaling::new(1.0, 1), |it| Scaling::new(it as f32, WIDEST))
    }

    /// The cores that frontends give a job.
    fn width(&self) -> u8 {
        let time = |ms: f64| Duration::from_secs_f64(ms.max(0.01) / 1e3);
        self.scaling().width_for(time(self.one_core_job_ms()), time(self.time_left_ms()), 0.5)
    }

    fn model_speedup(&self) -> f64 {
        let serial = self.speed.serial_share.unwrap_or(1.0) as f32;
        Scaling::new(serial, WIDEST).speedup(self.width()).into()
    }

    fn job_ms(&self) -> f64 {
        self.one_core_job_ms() / f64::from(self.scaling().speedup(self.width()))
    }

    fn shortest_job_ms(&self) -> f64 {
        self.one_core_job_ms() / f64::from(self.scaling().speedup(WIDEST))
    }

    /// Of a server's CPU, for each photo.
    fn cpu_ms(&self) -> f64 {
        OVERHEAD * self.job_ms() * f64::from(self.width())
    }

    /// Nine photos in ten leave their frontend within this.
    fn usual_delay_ms(&self) -> f64 {
        let all = &self.photos.delays_ms;
        all.get(all.len() * 9 / 10).copied().unwrap_or(0.0)
    }

    fn time_left_ms(&self) -> f64 {
        self.deadline_ms - self.usual_delay_ms()
    }

    fn busy_lanes(&self, rate: f64) -> f64 {
        rate * self.cpu_ms() / 1e3
    }

    /// Large servers waste fewer jobs, and many servers lose less to one stall.
    fn lanes(&self) -> usize {
        let (busy, width) = (self.busy_lanes(self.rate), usize::from(self.width()));
        // A whole number of jobs fills a server.
        let sizes = [8, 4, 2].into_iter().map(|it| (it / width).max(1) * width);
        let suits = |&lanes: &usize| {
            let servers = busy / SERVER_LOAD / lanes as f64;
            servers > 3.0 && servers.ceil() <= 1.12 * servers
        };
        sizes.into_iter().find(suits).unwrap_or(width)
    }

    fn fewest_servers(&self, rate: f64) -> usize {
        let room = SERVER_LOAD * self.lanes() as f64;
        // The cap leaves room for queries even if one inference takes seconds.
        let checks = (IDLE_SERVER_RATE * self.speed.one_core_ms / 1e3).min(room / 4.0);
        let servers = self.busy_lanes(rate) / (room - checks);
        (servers.ceil() as usize).max(FEWEST_NODES)
    }

    fn slice(&self) -> Result<Slice> {
        let most_rate = MOST_RATE.min(MOST_BUSY_LANES / self.busy_lanes(1.0));
        let (rate, lanes, job_ms) =
            (self.rate.min(most_rate), self.lanes(), self.one_core_job_ms());
        let fewest = self.fewest_servers(rate);
        let (most, duration_s) = (2 * fewest + 2, (QUERIES / rate).clamp(5.0, 120.0));
        let (frontends, deadline_ms) = (self.frontends(rate).0, self.time_left_ms().max(0.01));
        let workload = format!(
            "duration_s = {duration_s:?}
             warmup_s = 3
             deadline_ms = {deadline_ms:?}
             fleet = {{ servers = {most}, spare = 0.0, frontends = {frontends}, racks = {most} }}
             service = {{ lanes = {lanes}, median_ms = {job_ms:?}, sigma = {ASSUMED_SIGMA}, fixed_share = 0 }}
             traffic = {{ qps = [[0, {rate:?}]], image_zipf = 0 }}
             faults = [{{ kind = 'stalls', share = 0.01, median_ms = 100, sigma = 0.8 }}]"
        );
        let mut workload: Workload = workload.parse()?;
        let service = &mut workload.service;
        if self.speed.needs_threads {
            (service.lanes, service.median_ms) =
                (service.lanes / u16::from(self.width()), self.job_ms());
        } else {
            service.serial_share = self.serial_share();
        }
        Ok(Slice { workload, scale: self.rate / rate, fewest })
    }

    fn serving_ms(&self) -> f64 {
        FRONTEND_MS_A_PHOTO + FRONTEND_MS_A_KB * (self.photos.upload_kb + self.photos.job_kb)
    }

    fn frontend_ms(&self) -> f64 {
        self.serving_ms() + self.photos.frontend_ms
    }

    /// How many, and each one's cores. One thread serves, and decoding may have more.
    fn frontends(&self, rate: f64) -> (usize, usize) {
        let cores = |ms: f64| rate * ms / (1e3 * FRONTEND_LOAD - IDLE_FRONTEND_MS);
        let all = cores(self.frontend_ms());
        let each =
            (all / cores(self.serving_ms()).max(FEWEST_NODES as f64)).round().clamp(1.0, 16.0);
        (((all / each).ceil() as usize).max(FEWEST_NODES), each as usize)
    }

    fn with_frontends(&self, servers: usize, need: &Need) -> Fleet {
        let cores_per_server = self.lanes();
        let (frontends, cores_per_frontend) = self.frontends(self.rate);
        let server_cores = servers * cores_per_server;
        let frontend_cores = frontends * cores_per_frontend;
        let (kb, cores) = (OVERHEAD * self.photos.job_kb, (server_cores + frontend_cores) as f64);
        let idle_server_ms = IDLE_SERVER_RATE * self.speed.one_core_ms * servers as f64;
        Fleet {
            servers,
            cores_per_server,
            server_cores,
            frontends,
            cores_per_frontend,
            frontend_cores,
            mbit_per_frontend: kb.max(self.photos.upload_kb) * 8e-3 * self.rate / frontends as f64,
            upload_kb: self.photos.upload_kb,
            core_hours_per_million: cores * 1e6 / self.rate / 3600.0,
            server_cpu_ms: self.cpu_ms() + idle_server_ms / self.rate,
            frontend_cpu_ms: self.frontend_ms() + IDLE_FRONTEND_MS * frontends as f64 / self.rate,
            kb_between_nodes: kb,
            missed: need.missed,
            unchanged: (need.good / (1.0 - need.missed)).min(1.0),
        }
    }
}

/// The part of a fleet that is simulated. Its workload has the most servers that are worth trying.
struct Slice {
    workload: Workload,
    /// The whole over this part.
    scale: f64,
    fewest: usize,
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rate, deadline_ms, cores_per_job, model_ms, .. } = self;
        let (decimals, cores) = (1 + usize::from(*model_ms < 1.0), cores((*cores_per_job).into()));
        write!(f, "The model takes {model_ms:.decimals$} ms on {cores}. ")?;
        let goal = format!("{rate} photos a second within {deadline_ms} ms");
        match (&self.fleet, self.deadline_that_fits_ms) {
            (Some(fleet), _) => write!(f, "For {goal}:\n{fleet}"),
            (None, Some(ms)) => {
                write!(f, "No fleet answers {goal}. `--deadline-ms {ms}` would fit.")
            }
            (None, None) => write!(f, "No fleet answers {goal}, and no deadline would fit."),
        }?;
        if let Some(threads) = self.inference_threads.filter(|_| self.fleet.is_some()) {
            write!(f, "\nStart the servers with `--inference-threads {threads}`.")?;
        }
        let Some(share) = self.too_large.filter(|_| self.fleet.is_some()) else { return Ok(()) };
        write!(
            f,
            "\nwarning: {:.1}% of the photos take too long to decode for this deadline\n\
             hint: give those a longer `timeout`, or have clients shrink them",
            100.0 * share
        )
    }
}

fn cores(count: usize) -> String {
    if count == 1 { "one core".into() } else { format!("{count} cores") }
}

impl fmt::Display for Fleet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nodes = |count: usize, each: usize, ms: f64| {
            format!("{count}, each with {}; a photo takes {ms:.1} ms of their CPU", cores(each))
        };
        let (mbit, hours) = (self.mbit_per_frontend, self.core_hours_per_million);
        let Self { server_cpu_ms, frontend_cpu_ms, upload_kb, .. } = *self;
        writeln!(f, "  servers    {}", nodes(self.servers, self.cores_per_server, server_cpu_ms))?;
        let frontends = nodes(self.frontends, self.cores_per_frontend, frontend_cpu_ms);
        writeln!(f, "  frontends  {frontends}")?;
        write!(f, "  network    {mbit:.0} Mbit/s for each frontend, ")?;
        writeln!(f, "with photos of {upload_kb:.0} kB; allow {:.0}", 1.5 * mbit)?;
        write!(f, "  price      {hours:.1} core-hours for a million photos, idle time included")
    }
}
