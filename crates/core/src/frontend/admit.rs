//! A query's first steps: admission, the choice of its cover, and its way to a server.

use rand::Rng;
use smallvec::SmallVec;

use super::group::GroupId;
use super::routing::{Needs, Route};
use super::task::{Task, Waiting};
use super::timers::Timer;
use super::timing::Schedule;
use super::{Action, Frontend, Policy, Query, Refusal};
use crate::{Code, Digest, Role, Time};

/// The redundancy that a query gets before any sign of trouble.
#[derive(Default)]
struct Cover {
    /// A seat in a group.
    parity: bool,
    /// An exact copy, if it is still unanswered then.
    copy_at: Option<Time>,
}

impl<C: Code, T> Frontend<C, T> {
    pub(super) fn admit(&mut self, query: Query<C, T>, now: Time) {
        let Query { client, code, input, tenant, deadline, exact_only, min_confidence } = query;
        // A client with a long deadline can spare more of it against hiccups on the way back.
        let allowed = deadline - now;
        let expires = deadline - self.config.margin.clamp(allowed / 32, allowed / 4);
        let version = self.versions.get_or_add(&code);
        let schedule = Schedule::new(version.stopwatch.timing(expires - now), now, expires);
        let open_group = version.tenants.open_group(tenant);
        let cover = self.choose_cover(&schedule, exact_only || code.sizes().is_empty(), now);
        let open_group = open_group.filter(|_| cover.parity);

        let (route, joins) = match self.place(code.digest(), open_group, &schedule, now) {
            Ok(placed) => placed,
            Err(refusal) => {
                return self.actions.push_back(Action::Respond { client, outcome: Err(refusal) });
            }
        };
        self.budget.earn_resend();

        let group =
            cover.parity.then(|| joins.unwrap_or_else(|| self.open_group(&code, tenant, now)));
        let hold_until = if self.config.policy.rebuilds_at_once() { now } else { expires };
        let waiting = Some(Waiting { client, deadline, min_confidence, hold_until });
        let tried = SmallVec::new();
        let id =
            self.add_task(Task { code, role: Role::Model, input, schedule, group, waiting, tried });

        // Members never wait for their group: only the parity query does.
        self.send(id, route, now);
        if let Some(group) = group {
            self.join_group(group, id, now);
        }
        match cover.copy_at {
            Some(at) if at > now => self.timers.set(at, Timer::Copy(id)),
            Some(_) => self.copy(id, now),
            None => {}
        }
        self.probe_a_slow_server(id, now);
    }

    fn choose_cover(&mut self, schedule: &Schedule, exact_only: bool, now: Time) -> Cover {
        let copy_at = |at| Cover { parity: false, copy_at: Some(at) };
        let stragglers = schedule.few_are_left_at_last_call().then_some(schedule.last_call);
        // A query that is likely to run out of time would be a loss that its group cannot spare.
        let hopeless = schedule.slack.is_zero();
        let affordable = self.rng.random::<f32>() < self.budget.cover();
        match self.config.policy {
            Policy::Parm => Cover { parity: !exact_only, copy_at: None },
            Policy::Plain => Cover::default(),
            _ if hopeless || !affordable => Cover::default(),
            Policy::Auto | Policy::Coded if exact_only => copy_at(schedule.last_call),
            // An exact answer is better than a rebuilt one, so parity is for when time is short.
            Policy::Auto => {
                Cover { parity: !schedule.has_time_to_ask_twice(), copy_at: stragglers }
            }
            Policy::Coded => Cover { parity: true, copy_at: stragglers },
            Policy::Resend => Cover { parity: false, copy_at: stragglers },
            // With no other way to notice a stall, it does not wait longer than it must.
            Policy::Hedge => copy_at(schedule.last_call.min(now + 2 * schedule.timing.overdue)),
            Policy::Replicate => copy_at(now),
        }
    }

    /// Finds the query a server, and says whether that lets it join `group`.
    fn place(
        &mut self,
        bundle: Digest,
        group: Option<GroupId>,
        schedule: &Schedule,
        now: Time,
    ) -> Result<(Route, Option<GroupId>), Refusal> {
        if now >= schedule.expires {
            return Err(Refusal::Deadline);
        }
        let alone = Needs { bundle, schedule, apart_from: &[], tried: &[] };
        if let Some(group) = group {
            let places = self.groups[&group].places.clone();
            if let Some(route) = self.route(&Needs { apart_from: &places, ..alone }, now)
                && route.wait <= schedule.safe_wait()
            {
                return Ok((route, Some(group)));
            }
        }
        match self.route(&alone, now) {
            None => Err(Refusal::Unavailable),
            Some(route) if route.wait > self.longest_wait(schedule, false, now) => {
                Err(Refusal::Overloaded)
            }
            Some(route) => Ok((route, None)),
        }
    }
}
