//! Works out each plan's odds, and picks one. Times here are in seconds, from a query's admission.

use std::time::Duration;

use smallvec::SmallVec;

use super::budget::Headroom;
use super::latency::Schedule;
use super::policy::{Rules, Use};
use super::tools::{Tool, Tools};
use super::tuning::*;
use super::{Plan, Seat};

/// How the queries that may share a group come.
#[derive(Clone, Copy)]
pub struct Arrivals {
    /// In a second.
    pub rate: f32,
    /// How many more come at once with each, as in an album.
    pub companions: f32,
}

#[derive(Clone, Copy)]
struct Candidate {
    cover: Cover,
    heartbeat: Option<f32>,
}

#[derive(Clone, Copy)]
enum Cover {
    Bare,
    Backup(f32),
    Group(Grouping),
}

#[derive(Clone, Copy)]
struct Grouping {
    join: f32,
    seal: f32,
    members: usize,
}

pub struct Planner<'a> {
    tools: Tools<'a>,
    arrivals: Arrivals,
    room: Headroom,
    rules: Rules,
    /// The chance that a job's server stalls under it.
    stall_risk: f32,
    /// From admission to expiry.
    allowed: f32,
    slack: f32,
    overdue: f32,
    grace: f32,
}

impl<'a> Planner<'a> {
    pub fn new(
        tools: Tools<'a>,
        schedule: &Schedule,
        arrivals: Arrivals,
        room: Headroom,
        stall_risk: f32,
        rules: Rules,
    ) -> Self {
        Self {
            tools,
            arrivals,
            room,
            rules,
            stall_risk,
            allowed: (schedule.expires - schedule.began).as_secs_f32(),
            slack: schedule.slack.as_secs_f32(),
            overdue: schedule.overdue_after(schedule.patience()).as_secs_f32(),
            grace: schedule.timing.grace.as_secs_f32(),
        }
    }

    /// Chooses a cover for the quickest heartbeat and one for the slowest, and then the heartbeat.
    /// Trying every pair would take too long.
    pub fn plan(&self) -> Plan {
        let Self { slack, grace, overdue, rules, .. } = *self;
        let heartbeats =
            HEARTBEATS.map(|share| rules.resends.then_some((slack * share).max(grace)));
        let covers = self.covers();
        let drafts = |heartbeat| covers.iter().map(move |&cover| Candidate { cover, heartbeat });
        let [slowest, .., quickest] = heartbeats;
        let finalists = [quickest, slowest].map(|heartbeat| self.best(drafts(heartbeat)).cover);
        let draft = self.best(
            finalists
                .iter()
                .flat_map(|&cover| heartbeats.map(|heartbeat| Candidate { cover, heartbeat })),
        );

        let time = Duration::from_secs_f32;
        let share = match draft.cover {
            Cover::Bare => {
                f32::from(!drafts(slowest).any(|other| self.is_clearly_better(other, draft)))
            }
            cover => (self.room.allowance / self.cost(cover)).min(1.0),
        };
        let is_covered_at_once = share > 0.5
            && matches!(draft.cover, Cover::Backup(0.0) | Cover::Group(Grouping { join: 0.0, .. }));
        let plan = Plan {
            heartbeat: draft.heartbeat.map(time),
            // By its second one, a stall would be noticed too late for anything but the cover.
            is_one_heartbeat_enough: is_covered_at_once && draft.heartbeat == slowest,
            cover: share,
            ..Plan::NONE
        };
        match draft.cover {
            Cover::Bare => plan,
            // With no other way to notice a stall, a copy does not wait longer than it must.
            Cover::Backup(age) if !rules.resends => {
                Plan { backup_after: Some(time(age.min(2.0 * overdue))), ..plan }
            }
            Cover::Backup(age) => Plan { backup_after: Some(time(age)), ..plan },
            Cover::Group(Grouping { join, seal, members }) => {
                let seat =
                    Seat { join_after: time(join), seal_after: time(seal), members, trial: None };
                Plan { seat: Some(seat), ..plan }
            }
        }
    }

    /// Whether it would be, if the servers had room for it.
    fn is_clearly_better(&self, draft: Candidate, than: Candidate) -> bool {
        self.misses(draft, 1.0) + PRICE_OF_WORK * (1.0 + self.cost(draft.cover))
            < self.misses(than, 1.0)
    }

    /// The first of those with the least regret.
    fn best(&self, drafts: impl Iterator<Item = Candidate>) -> Candidate {
        let rated = drafts.map(|draft| (self.regret(draft), draft));
        let best = rated.reduce(|best, next| if next.0 < best.0 { next } else { best });
        best.expect("there is always a plan").1
    }

    /// Larger groups come first and so win a tie: if their members do come, they cost less.
    fn covers(&self) -> Vec<Cover> {
        let mut groupings = self.groupings();
        groupings.sort_by_key(|grouping| std::cmp::Reverse(grouping.members));
        let groups = groupings.into_iter().map(Cover::Group);
        if self.rules.parity == Use::Always && groups.len() > 0 {
            return groups.collect();
        }
        let query = &self.tools.query;
        let stragglers = [0.15, 0.05, 0.01].map(|share| query.time_leaving(share));
        let ages = self
            .tools
            .backups()
            .flat_map(|tool| self.moments(tool))
            .chain(stragglers)
            .map(|age| self.hastened(age));
        let few_enough =
            |&age: &f32| self.rules.copies != Use::Sparingly || query.unfinished(age) <= STRAGGLERS;
        [Cover::Bare]
            .into_iter()
            .chain(groups)
            .chain(ages.filter(few_enough).map(Cover::Backup))
            .collect()
    }

    /// The last moments at which a tool is more or less sure to be in time.
    fn moments(&self, tool: &Tool) -> impl Iterator<Item = f32> + use<> {
        let left = self.left(0.0, 1.0);
        let mut moments =
            SmallVec::from(LATE_SHARES.map(|it| (left - tool.curve.time_leaving(it)).max(0.0)));
        moments.dedup();
        moments.into_iter()
    }

    /// What nearly every query would get anyway is better begun at once. That leaves time for more
    /// trouble, and lets a query be sent apart from its group.
    fn hastened(&self, age: f32) -> f32 {
        if self.waiting(age) > 0.95 { 0.0 } else { age }
    }

    /// Timers are late too, and a job must be encoded.
    fn margin(&self) -> f32 {
        self.grace * 0.25
    }

    fn groupings(&self) -> Vec<Grouping> {
        let (rate, always) = (self.arrivals.rate, self.rules.parity == Use::Always);
        let largest = self.tools.sizes().iter().map(|tool| tool.members).max().unwrap_or(0);
        let is_allowed = |tool: &&Tool| tool.members >= if always { largest } else { 2 };
        let mut groupings = Vec::new();
        for tool in self.tools.sizes().iter().filter(is_allowed) {
            for seal in self.moments(tool) {
                let members = tool.members;
                let fill_time = (members - 1) as f32 / (rate * self.waiting(seal));
                let join = (seal - FILL_TIMES * fill_time).max(0.0);
                let join = if always { 0.0 } else { self.hastened(join) };
                groupings.push(Grouping { join, seal, members });
            }
        }
        groupings
    }

    /// What the plan loses, as a share of queries: its misses and its price.
    fn regret(&self, draft: Candidate) -> f32 {
        let Headroom { allowance, spent, crowding, .. } = self.room;
        let cost = self.cost(draft.cover);
        let spend = cost.min(allowance);
        let growth = (spend - spent) / (1.0 + spent);
        let pace = (1.0 + crowding * growth).max(0.5);
        let mut misses = self.misses(draft, pace);
        if spend < cost {
            let bare = self.misses(Candidate { cover: Cover::Bare, ..draft }, pace);
            misses = bare + (misses - bare) * spend / cost;
        }
        let heartbeats = draft.heartbeat.map_or(0.0, |every| self.tools.query.median / every);
        misses += self.room.overflow * ((1.0 + spend) / (1.0 + spent)).powf(OVERFLOW_POWER);
        let price = PRICE_OF_WORK * self.room.price * spend
            + self.heartbeat_price() * heartbeats * self.room.alarms_per_stall;
        misses + self.room.strain * price
    }

    fn heartbeat_price(&self) -> f32 {
        let as_work = PRICE_OF_WORK * HEARTBEAT_ON_CORES / self.tools.query.median;
        if self.room.is_on_cores { PRICE_OF_HEARTBEAT.min(as_work) } else { PRICE_OF_HEARTBEAT }
    }

    /// The share of queries that are unanswered at this age.
    fn waiting(&self, age: f32) -> f32 {
        (self.tools.query.unfinished(age) + self.stall_risk).min(1.0)
    }

    /// Extra inferences for each query.
    fn cost(&self, cover: Cover) -> f32 {
        let cost = |members, age| {
            self.tools.best(members, self.left(age, 1.0)).map_or(0.0, |tool| tool.cost)
        };
        match cover {
            Cover::Bare => 0.0,
            Cover::Backup(age) => self.waiting(age) * cost(1, age),
            Cover::Group(group) => {
                self.waiting(group.join)
                    * self.per_member(group, |it| cost(it, group.seal) / it as f32)
            }
        }
    }

    /// The mean over members of something that depends on the size of their group.
    fn per_member(&self, group: Grouping, value: impl Fn(usize) -> f32) -> f32 {
        let Arrivals { rate, companions } = self.arrivals;
        let comers = self.waiting(group.join) * (companions + rate * (group.seal - group.join));
        // The first member finds a Poisson number of others.
        let (mut chance, mut rest, mut members, mut total) = ((-comers).exp(), 1.0f32, 0.0, 0.0);
        for size in 1..=group.members {
            let share = if size == group.members { rest.max(0.0) } else { chance } * size as f32;
            if share > 1e-4 {
                (members, total) = (members + share, total + share * value(size));
            }
            (rest, chance) = (rest - chance, chance * comers / size as f32);
        }
        total / members
    }

    /// The expected share of queries missed, if every job takes `pace` times as long as now.
    fn misses(&self, draft: Candidate, pace: f32) -> f32 {
        let Self { allowed, overdue, grace, stall_risk, .. } = *self;
        let too_slow = self.tools.query.unfinished(allowed / pace);
        let resend = |age| self.failure(self.tools.copy(), age, pace);
        let rescue = |age| {
            self.tools.best(1, self.left(age, pace)).map_or(1.0, |it| self.failure(it, age, pace))
        };
        let (begins, failure) = match draft.cover {
            Cover::Bare => (f32::MAX, 1.0),
            Cover::Backup(age) => (age, rescue(age)),
            Cover::Group(group) => {
                (group.join, self.group_failure(group, too_slow + stall_risk, pace))
            }
        };
        let Some(heartbeat) = draft.heartbeat else { return (too_slow + stall_risk) * failure };

        // A query whose trouble is noticed before its cover begins gets the best that there is then.
        let if_slow = if begins <= overdue * pace { failure } else { rescue(overdue * pace) };
        let if_stalled = ONSETS.map(|onset| {
            let noticed = (onset * self.tools.query.median + heartbeat + grace).min(overdue) * pace;
            match draft.cover {
                _ if noticed < begins => rescue(noticed),
                Cover::Group(_) => failure * resend(noticed),
                _ => failure,
            }
        });
        too_slow * if_slow + stall_risk * if_stalled.iter().sum::<f32>() / ONSETS.len() as f32
    }

    /// The time that a job has if it is sent at this age, by the clock of its curve.
    fn left(&self, age: f32, pace: f32) -> f32 {
        (self.allowed - self.margin() - age) / pace
    }

    fn failure(&self, tool: &Tool, age: f32, pace: f32) -> f32 {
        (tool.failure(self.left(age, pace)) + self.stall_risk).min(1.0)
    }

    /// The chance that a lost member is not rebuilt, where this share of all queries is `lost`.
    fn group_failure(&self, group: Grouping, lost: f32, pace: f32) -> f32 {
        let waiting = self.waiting(group.join);
        self.per_member(group, |members| {
            let Some(tool) = self.tools.best(members, self.left(group.seal, pace)) else {
                return 1.0;
            };
            // A full group is sealed early, and most of any group's members are not its oldest.
            let mut wait = group.seal - group.join;
            if members == group.members {
                wait = (0.75 * wait).min((members - 1) as f32 / (self.arrivals.rate * waiting));
            }
            let late = |wait| self.failure(tool, group.join + wait, pace);
            let late =
                if members == 1 { late(wait) } else { late(wait).midpoint(late(wait / 3.0)) };
            let too_many = members.saturating_sub(self.tools.losses_covered) as f32;
            (late + too_many * lost / waiting).min(1.0)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Latency, Policy, Sample};
    use super::*;
    use crate::{ParitySize, Role, Time};

    const ROOMY: Headroom = Headroom {
        allowance: 0.5,
        spent: 0.0,
        overflow: 0.0,
        price: 1.0,
        alarms_per_stall: 1.0,
        strain: 1.0,
        crowding: 0.0,
        is_on_cores: false,
    };
    const STEADY: Arrivals = Arrivals { rate: 600.0, companions: 0.0 };

    /// How many share a parity query within 60 ms, where that takes as long as a query.
    fn members(query_ms: u64, arrivals: Arrivals, room: Headroom) -> Option<usize> {
        let sizes = [1, 2, 3, 4].map(|members| ParitySize { members, time: 1.0, agreement: 0.9 });
        let (mut latency, ran) = (Latency::new(&sizes), Duration::from_millis(query_ms));
        for _ in 0..4096 {
            latency.record(Role::Model, Sample { total: ran, queued: Duration::ZERO, ran });
        }
        let allowed = Duration::from_millis(58);
        let schedule =
            Schedule::new(latency.timing(Role::Model, allowed), Time::ZERO, Time::ZERO + allowed);
        let tools = Tools::new((&sizes, 1), (&latency, 1), 0.0).unwrap();
        let plan =
            Planner::new(tools, &schedule, arrivals, room, 0.003, Policy::Auto.rules()).plan();
        plan.seat.map(|seat| seat.members)
    }

    #[test]
    fn a_stall_late_in_an_inference_needs_parity_though_an_average_one_leaves_time_to_ask_twice() {
        assert_eq!(members(32, STEADY, ROOMY), Some(4));
    }

    #[test]
    fn parity_stops_where_it_would_crowd_out_queries() {
        assert_eq!(members(32, STEADY, Headroom { overflow: 0.002, ..ROOMY }), None);
    }

    #[test]
    fn an_album_fills_a_group_however_seldom_one_comes() {
        let rare = |companions| {
            members(32, Arrivals { rate: 1.0, companions }, Headroom { allowance: 2.0, ..ROOMY })
        };
        assert_eq!((rare(0.0).unwrap_or(1) > 1, rare(4.0)), (false, Some(4)));
    }
}
