//! Compares reconstructions with the exact outputs that came too late for their clients.
//!
//! Groups that end complete show how good reconstructions are while few are needed. When most
//! answers are rebuilt there are no such groups, and these checks are all the evidence that there is.

use std::sync::Arc;
use std::time::Duration;

use super::Tasks;
use super::sending::{CHECK_TIME, SLOWEST_HEARTBEAT};
use super::task::Task;
use crate::frontend::api::{Action, Answer, Miss, Tenant};
use crate::frontend::quarantine::Limit;
use crate::frontend::servers::{Flight, Needs};
use crate::protocol::{Job, JobId, Priority};
use crate::{Code, Role, Time};

/// A reconstruction that waits for a job to give the exact output.
pub struct Unchecked<C: Code> {
    code: Arc<C>,
    tenant: Tenant,
    rebuilt: C::Output,
    /// Whether the job was sent for this alone.
    is_check: bool,
}

impl<C: Code, T> Tasks<C, T> {
    /// The task is about to end. If it has no exact output but could be rebuilt, that is kept until
    /// its own job ends. One that has not started is cancelled, so now and then it gets another.
    pub(super) fn check_later(&mut self, id: JobId, outcome: &Result<Answer<C>, Miss>, now: Time) {
        let is_running = self.flights_of(id).any(|(_, it)| it.role == Role::Model);
        let rebuilt = match outcome {
            Ok(Answer { reconstruction: Some(_), output }) => Some(output.clone()),
            Err(_) => self.group_of(id).and_then(|it| Some(it.rebuild_member(id)?.output)),
            Ok(_) => None,
        };
        let Some(rebuilt) = rebuilt else { return };
        let Task { code, owner: tenant, schedule, .. } = &self.table[&id];
        let (code, tenant, takes) = (code.clone(), *tenant, schedule.timing.median);

        let mut is_due = false;
        if outcome.is_ok() {
            let news = self.versions.get_or_add(&code).watch(tenant, |agreement| {
                is_due = agreement.served(2 * (CHECK_TIME + takes), now);
            });
            self.actions.extend(news.map(Action::CrossedFloor));
        }
        let check = if is_due { self.send_check(id, takes, now) } else { None };
        if is_due && check.is_none() {
            self.versions.get_or_add(&code).tenants.stream(tenant).agreement.check_failed();
        }
        if let Some(job) = check.or(is_running.then_some(id)) {
            self.unchecked
                .insert(job, Unchecked { code, tenant, rebuilt, is_check: check.is_some() });
        }
    }

    /// Runs the task's input once more, for no client.
    fn send_check(&mut self, id: JobId, takes: Duration, now: Time) -> Option<JobId> {
        let task @ Task { code, input, owner, .. } = &self.table[&id];
        // Its input may have caused the trouble, so the check is one of its query's servers.
        if task.had_trouble() && task.servers_left == 0
            || self.limit_of(id, now) == Limit::Quarantined
        {
            return None;
        }
        let (bundle, input, tenant) = (code.digest(), input.clone(), owner.0);
        let needs = Needs {
            bundle,
            turn: takes,
            safe_wait: CHECK_TIME,
            apart_from: &[],
            tried: &[],
            lane: None,
            blind: false,
        };
        let link = self.servers.route(&needs, &mut self.rng, now)?.place.link;
        let job = Job {
            id: self.fresh_id(),
            bundle,
            role: Role::Model,
            input,
            sent_at: now,
            start_by: now + CHECK_TIME,
            patience: CHECK_TIME,
            extra: true,
            priority: Priority::LIVE,
            heartbeat: Some(SLOWEST_HEARTBEAT),
            quiet: Duration::ZERO,
            tenant,
            keep: None,
        };
        let (check, expires) = (job.id, job.start_by + 2 * takes);
        let flight = Flight::of(&job, expires);
        self.launch(link, job, flight, None);
        Some(check)
    }

    /// Takes the end of any job, with its output if it gave one.
    pub(super) fn check_with(&mut self, flight: &Flight, exact: Option<&C::Output>, now: Time) {
        if flight.role == Role::Model
            && let Some(Unchecked { code, tenant, rebuilt, is_check }) =
                self.unchecked.remove(&flight.job)
        {
            let news = self.versions.get_or_add(&code).watch(tenant, |it| match exact {
                Some(exact) => it.compare_late(&*code, exact, &rebuilt, is_check, now),
                None if is_check => it.check_failed(),
                None => {}
            });
            self.actions.extend(news.map(Action::CrossedFloor));
        }
    }
}
