//! Traces that show a query's group. None of this runs unless traces were asked for.
//!
//! The queries worth tracing are known only at their end, and their groups' other jobs may have left
//! before they arrived. So every job is noted in a ring, and a trace is picked out of that.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use serde_json::json;
use tailcut_bundle::Bundle;
use tailcut_core::frontend::{JobStatus, LinkId, Miss, ServerInfo};
use tailcut_core::protocol::{DropReason, JobId, Update};
use tailcut_core::{Role, Time};
use tailcut_observe::trace::{Exporter, Parent, Span, Trace};

use super::Prediction;
use super::audit::Audit;

/// Seconds of jobs at a usual rate. Only a trace of a very slow query can lack its first ones.
const JOBS_KEPT: usize = 8192;
/// Neither a bad minute nor a client that asks for every trace can make tracing a load.
const MOST_PER_SECOND: u32 = 50;

/// What a query carries for the tracer.
#[derive(Clone, Copy, Default)]
pub struct Ticket {
    parent: Option<Parent>,
    number: u64,
    admitted: Time,
}

impl Ticket {
    pub fn new(parent: Option<Parent>) -> Self {
        Self { parent, ..Self::default() }
    }
}

struct Job {
    link: LinkId,
    id: JobId,
    server: ServerInfo,
    role: Role,
    /// The number on its query's ticket. `None` for a parity query.
    query: Option<u64>,
    group: Option<u64>,
    slot: Option<usize>,
    sent: Time,
    ended: Option<(Time, Ending)>,
}

#[derive(Clone, Copy)]
enum Ending {
    Done { queued: Duration, ran: Duration },
    Dropped(DropReason),
}

pub struct Tracer {
    exporter: Exporter,
    jobs: VecDeque<Job>,
    tickets: u64,
    second_ends: Time,
    traced_this_second: u32,
}

impl Tracer {
    pub fn new(exporter: Exporter) -> Self {
        let jobs = VecDeque::with_capacity(JOBS_KEPT);
        Self { exporter, jobs, tickets: 0, second_ends: Time::ZERO, traced_this_second: 0 }
    }

    pub fn admitted(&mut self, ticket: &mut Ticket, now: Time) {
        self.tickets += 1;
        (ticket.number, ticket.admitted) = (self.tickets, now);
    }

    pub fn sent(
        &mut self,
        link: LinkId,
        (id, role): (JobId, Role),
        status: JobStatus<impl AsRef<Ticket>>,
        now: Time,
    ) {
        let JobStatus { server, client, group, slot } = status;
        if self.jobs.len() == JOBS_KEPT {
            self.jobs.pop_front();
        }
        let (server, query) = (server.clone(), client.map(|client| client.as_ref().number));
        self.jobs.push_back(Job {
            link,
            id,
            server,
            role,
            query,
            group,
            slot,
            sent: now,
            ended: None,
        });
    }

    pub fn heard<O>(&mut self, link: LinkId, update: &Update<O>, now: Time) {
        let (id, ending) = match *update {
            Update::Done { job, queued, ran, .. } => (job, Ending::Done { queued, ran }),
            Update::Dropped { job, why } => (job, Ending::Dropped(why)),
            _ => return,
        };
        if let Some(job) = self.jobs.iter_mut().rfind(|job| (job.link, job.id) == (link, id)) {
            job.ended = Some((now, ending));
        }
    }

    pub fn answered(
        &mut self,
        ticket: Ticket,
        bundle: &Bundle,
        response: &Result<Prediction, Miss>,
        audit: &Audit,
        now: Time,
    ) {
        let Ticket { parent, number, admitted } = ticket;
        let rebuilt = response.as_ref().ok().and_then(|answer| answer.reconstructed.as_ref());
        let kind = match response {
            Ok(_) if rebuilt.is_some() => "reconstructed",
            Ok(_) => "exact",
            Err(_) => "refused",
        };
        let is_wanted = kind != "exact"
            || parent.is_some_and(|parent| parent.sampled)
            || rand::random_bool(self.exporter.share);
        if !is_wanted || !self.has_room(now) {
            return;
        }

        let since_admission = self.jobs.iter().rev().take_while(|job| job.sent >= admitted);
        let group =
            since_admission.filter(|job| job.query == Some(number)).find_map(|job| job.group);
        let is_related =
            |job: &&Job| job.query == Some(number) || (group.is_some() && job.group == group);
        let wall = SystemTime::now();
        let on_the_wall = |time: Time| wall - (now - time);
        let jobs = self.jobs.iter().filter(is_related).map(|job| Span {
            start: on_the_wall(job.sent),
            end: on_the_wall(job.ended.map_or(now, |(at, _)| at)),
            name: job.name(number),
            attributes: job.attributes(),
            error: None,
        });

        let (manifest, reason) =
            (bundle.manifest(), response.as_ref().err().map(|miss| miss.refusal.reason()));
        let attributes = vec![
            ("tailcut.model", json!(manifest.model)),
            ("tailcut.version", json!(manifest.version)),
            ("tailcut.kind", json!(kind)),
            ("tailcut.reason", json!(reason)),
            (
                "tailcut.group",
                json!(rebuilt.map(|it| it.group.clone()).or(group.map(|it| audit.group_name(it)))),
            ),
            ("tailcut.confidence", json!(rebuilt.map(|rebuilt| rebuilt.confidence))),
        ];
        let query = Span {
            name: "query",
            start: on_the_wall(admitted),
            end: wall,
            attributes,
            error: reason,
        };
        self.exporter.export(Trace { parent, query, jobs: jobs.collect() });
    }

    fn has_room(&mut self, now: Time) -> bool {
        if now >= self.second_ends {
            (self.second_ends, self.traced_this_second) = (now + Duration::from_secs(1), 0);
        }
        self.traced_this_second += 1;
        self.traced_this_second <= MOST_PER_SECOND
    }
}

impl Job {
    fn name(&self, traced: u64) -> &'static str {
        match self.query {
            _ if self.role.is_parity() => "parity job",
            Some(query) if query == traced => "own job",
            _ => "member's job",
        }
    }

    fn attributes(&self) -> Vec<(&'static str, serde_json::Value)> {
        let (result, times) = match self.ended.map(|(_, ending)| ending) {
            None => ("waiting", None),
            Some(Ending::Done { queued, ran }) => ("done", Some((queued, ran))),
            Some(Ending::Dropped(DropReason::Busy)) => ("busy", None),
            Some(Ending::Dropped(DropReason::Cancelled | DropReason::Overran)) => {
                ("cancelled", None)
            }
            Some(Ending::Dropped(DropReason::NotServing)) => ("not_serving", None),
            Some(Ending::Dropped(DropReason::Failed)) => ("failed", None),
            Some(Ending::Dropped(DropReason::Undecodable)) => ("undecodable", None),
            Some(Ending::Dropped(DropReason::BackendFailed)) => ("lost", None),
            Some(Ending::Dropped(DropReason::Crashed)) => ("crashed", None),
        };
        let ms = |time: Duration| time.as_secs_f64() * 1e3;
        vec![
            ("tailcut.server", json!(*self.server.name)),
            ("tailcut.rack", json!(*self.server.rack)),
            ("tailcut.slot", json!(self.slot)),
            ("tailcut.result", json!(result)),
            ("tailcut.queued_ms", json!(times.map(|(queued, _)| ms(queued)))),
            ("tailcut.ran_ms", json!(times.map(|(_, ran)| ms(ran)))),
        ]
    }
}
