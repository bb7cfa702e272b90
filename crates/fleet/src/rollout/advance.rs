//! When a rollout takes its next step.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use serde::Serialize;

use super::evidence::Evidence;
use super::judge::{Decision, Judge};
use crate::records::{
    Counts, Defaults, Findings, Kind, Model, Pauses, Phase, Plan, Report, Rollout,
};

/// How long a step waits for the last few nodes. It is longer than a lease, so the dead have gone
/// by then, and only nodes that are alive but stuck are left behind. That is safe: frontends send
/// a version only to servers that say they hold it, and no node serves one that it knows has ended.
pub(super) const PATIENCE: Duration = Duration::from_secs(20);
/// How long the way back waits for all nodes, before half of them will do.
const TIME_FOR_ALL: Duration = Duration::from_secs(1);
/// How long it waits for nodes that show no sign of having heard of it, however many they are. The
/// others must have left the version within [`GRACE`](crate::GRACE).
const TIME_TO_HEAR: Duration = Duration::from_millis(1500);
/// How long it waits for the first server to hear of it. After that they are down or cut off, and
/// a refusal is better than an answer from the version.
const TIME_FOR_ANY: Duration = Duration::from_secs(5);
/// If some frontends' counts are lost, the others must have tried the new version this often. One
/// that always fails is known by then.
const ENOUGH_TRIES: u64 = 20;
/// How long past its time a canary may take to answer its first request.
const TIME_TO_ANSWER: Duration = Duration::from_secs(60);
/// The model's record names no more, since every node reads it.
const MOST_WITNESSES: usize = 64;
const COUNTS_LOST: &str = "frontends that ran the canary were lost with their counts, and the rest \
                           had too few requests to judge it by";

/// How many nodes have done what the rollout's phase asks of them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Progress {
    pub servers: Count,
    pub frontends: Count,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Count {
    pub done: usize,
    pub of: usize,
}

impl Count {
    pub fn all(self) -> bool {
        self.done == self.of
    }

    fn nearly_all(self) -> bool {
        10 * self.done >= 9 * self.of
    }
}

impl Progress {
    pub fn of(model: &Model, rollout: &Rollout, fleet: &[Report]) -> Self {
        Self::among(model, rollout, fleet, false)
    }

    fn among(model: &Model, rollout: &Rollout, fleet: &[Report], only_heard: bool) -> Self {
        let digest = &match rollout.phase {
            Phase::RollingBack { .. } => &model.versions[&model.current],
            _ => &model.versions[&rollout.to],
        }
        .digest;
        // The canary may be what has crashed its backend.
        let is_down = |node: &Report| {
            let Findings { withdrawn, on_cpu, .. } = &node.findings;
            !on_cpu.is_empty() && withdrawn.contains_key(digest) && !on_cpu.contains(digest)
        };
        let count = |kind, epoch| {
            let nodes = fleet.iter().filter(|node| node.member.kind == kind);
            let nodes = nodes.filter(|node| !node.elsewhere.contains(&model.name));
            let nodes = nodes.filter(|node| !only_heard || node.has_seen(&model.name, epoch));
            let done = |node: &&Report| {
                node.loaded.contains(digest) && node.has_seen(&model.name, epoch) && !is_down(node)
            };
            Count { done: nodes.clone().filter(done).count(), of: nodes.count() }
        };
        // Frontends must be routing as the latest state says. Servers only have to load, unless the
        // canary is judged: they count its lost backends, and older counts are left out.
        Self {
            servers: count(
                Kind::Server,
                if rollout.is_judged() { model.epoch } else { rollout.began },
            ),
            frontends: count(Kind::Frontend, model.epoch),
        }
    }
}

/// The model's next state, if it is time for one.
///
/// `waited` is how long the caller has seen this state, by its own clock. No time is stored, so
/// machines need not agree on it, and a new caller can only wait longer.
pub fn advance(model: &Model, fleet: &[Report], waited: Duration) -> Option<Model> {
    let rollout = model.rollout.as_ref()?;
    let Progress { servers, frontends } = Progress::of(model, rollout, fleet);
    let impatient = waited >= PATIENCE;
    let ready = |nodes: Count| nodes.all() || impatient && nodes.nearly_all();
    // By the time of the canary most have loaded it, and the fleet may have shrunk since.
    let expected = if rollout.phase == Phase::Loading { rollout.servers } else { 0 };
    let is_whole = ready(servers) && ready(frontends) && 2 * servers.done > expected;
    // The version that serves is the trouble, so the way back waits for no lost or broken node.
    let is_urgent = rollout.reverts || rollout.vacates || model.is_rolling_back();
    let is_half = 2 * servers.done >= servers.of.max(if impatient { 0 } else { expected })
        && 2 * frontends.done >= frontends.of;
    let heard = Progress::among(model, rollout, fleet, true);
    let are_rest_lost = is_urgent && waited >= TIME_TO_HEAR && heard.frontends.all();
    let is_enough = waited >= TIME_FOR_ALL && is_half || are_rest_lost && heard.servers.all();
    let are_all_lost = are_rest_lost
        && heard.servers.of == 0
        && (TIME_FOR_ANY..=Duration::from_secs(rollout.plan.load_timeout_s)).contains(&waited);
    let loaded = is_whole || is_urgent && servers.done > 0 && is_enough || are_all_lost;
    // Frontends that came in the place of others need some time to count for them.
    let is_replaced = frontends.done >= rollout.witnesses.len() && impatient;
    let is_tried = loaded && (!lacks_counts(model, fleet) || is_replaced);
    let all_have_expired = waited > Duration::from_micros(Defaults::LONGEST_DEADLINE_US);
    let counts = Counts::of(model, fleet);
    let is_settled = rollout.plan.keep_if_worse || counts.are_settled() || all_have_expired;
    // If the whole fleet is down, a pause clears a canary that has shown nothing.
    let has_answered_none =
        rollout.is_judged() && counts.new.all >= ENOUGH_TRIES && counts.new.is_all_missed();
    let is_old_in_use =
        fleet.iter().any(|node| node.finishing.contains(&model.name)) && !all_have_expired;
    // Those that missed the order itself have been waited for once.
    let is_on_its_way = |node: &Report| {
        node.has_seen(&model.name, rollout.began) && !node.has_seen(&model.name, model.epoch)
    };
    let were_rest_lost = rollout.reverts
        && rollout.phase == Phase::Promoting
        && heard.frontends.all()
        && !fleet.iter().any(|node| !node.is_server() && is_on_its_way(node));
    let switched = frontends.all() || impatient || are_rest_lost || were_rest_lost;
    let held_for = rollout.plan.hold_s.map_or(Duration::MAX, Duration::from_secs);
    let is_holding = rollout.phase == Phase::Canary && !rollout.pauses.is_closing;
    let due = if is_holding { held_for } else { Duration::ZERO };
    let timed_out = waited.saturating_sub(due) > Duration::from_secs(rollout.plan.load_timeout_s);
    let ran = rollout.pauses.ran(waited);
    let is_due =
        held_for.is_zero() || rollout.pauses.is_closing || ran >= held_for && !has_answered_none;
    let has_given_up = rollout.is_held() && waited.as_secs() >= rollout.plan.load_timeout_s;
    let (is_fleet_ready, jitter) = (loaded || has_given_up, jitter(rollout));
    let judge =
        Some(Judge { pauses: rollout.pauses, counts, waited, is_due, is_fleet_ready, jitter })
            .filter(|_| rollout.is_judged());
    let may_go_on = is_tried && is_due && judge.as_ref().is_none_or(Judge::is_content);
    // A hold of 0 is an operator's word.
    let evidence =
        match rollout.is_judged() && rollout.plan.canary_share > 0.0 && !held_for.is_zero() {
            true => Evidence::of(&counts, rollout.pauses, ran.saturating_sub(held_for), waited),
            false => Evidence::Enough,
        };
    let is_earned = may_go_on && evidence == Evidence::Enough;
    let pauses = Pauses { ran_s: ran.as_secs(), ..rollout.pauses };

    let store = |rollout| Some(Model { rollout: Some(rollout), ..model.clone() });
    let enter = |phase| store(Rollout { phase, ..rollout.clone() });
    match &rollout.phase {
        Phase::Loading | Phase::Canary => {
            if let Some(reason) = failure(model, rollout, fleet).or(worse(model, rollout, fleet)) {
                enter(Phase::RollingBack { reason })
            } else if timed_out && !loaded {
                enter(Phase::RollingBack { reason: too_slow(model, rollout, fleet) })
            } else if let Some(decision) = judge.and_then(|it| it.decide()) {
                match decision {
                    Decision::Store(pauses) => store(Rollout { pauses, ..rollout.clone() }),
                    Decision::RollBack(reason) => enter(Phase::RollingBack { reason }),
                }
            } else if loaded && rollout.phase == Phase::Loading && !held_for.is_zero() {
                let witnesses = witnesses(model, fleet);
                store(Rollout { phase: Phase::Canary, witnesses, ..rollout.clone() })
            } else if has_new_witnesses(model, fleet) {
                store(Rollout { witnesses: witnesses(model, fleet), ..rollout.clone() })
            } else if is_earned && (held_for.is_zero() || pauses.is_closing) {
                enter(Phase::Promoting).filter(|_| is_settled)
            } else if !is_due && ran.saturating_sub(held_for) >= TIME_TO_ANSWER {
                enter(Phase::RollingBack { reason: counts.summary()? })
            } else if is_earned {
                // This is a new epoch, to which every frontend answers with its latest counts.
                store(Rollout { pauses: Pauses { is_closing: true, ..pauses }, ..rollout.clone() })
            } else if may_go_on && evidence == Evidence::Lacking {
                let plan = Plan { hold_s: None, ..rollout.plan };
                let pauses = Pauses { is_closing: false, is_unproven: true, ..pauses };
                store(Rollout { plan, pauses, ..rollout.clone() })
            } else if timed_out && !is_tried {
                enter(Phase::RollingBack { reason: COUNTS_LOST.into() })
            } else {
                None
            }
        }
        Phase::Promoting if is_old_in_use && !rollout.reverts => None,
        Phase::Promoting | Phase::RollingBack { .. } => switched.then(|| model.ended())?,
    }
}

fn failure(model: &Model, rollout: &Rollout, fleet: &[Report]) -> Option<String> {
    let digest = &model.versions[&rollout.to].digest;
    let nodes = fleet.iter().filter(|node| node.has_seen(&model.name, rollout.began));
    let mut failures = nodes.filter_map(|node| {
        let problem = node.problems.get(digest).filter(|problem| problem.fatal)?;
        Some(format!("{} could not load it: {}", node.member.name, problem.reason))
    });
    let servers = fleet.iter().filter(|node| node.is_server_of(&model.name)).count();
    failures.nth(if rollout.reverts { servers / 2 } else { 0 })
}

/// A frontend that condemns the canary stops counting, so its verdict would be lost in the sum.
fn worse(model: &Model, rollout: &Rollout, fleet: &[Report]) -> Option<String> {
    let k = model.versions[&rollout.to].group_size;
    let alone = || Counts::each(model, fleet).find(|counts| counts.is_worse_alone(k));
    let verdict = Some(Counts::of(model, fleet)).filter(Counts::is_worse).or_else(alone);
    verdict.filter(|_| !rollout.plan.keep_if_worse)?.summary()
}

/// From 0 to 1. It is the same for every driver, and unknown to clients, since the witnesses are random.
fn jitter(rollout: &Rollout) -> f64 {
    let mut hasher = DefaultHasher::new();
    (&rollout.witnesses, rollout.began, rollout.pauses.round).hash(&mut hasher);
    hasher.finish() as f64 / u64::MAX as f64
}

/// The lives of the frontends that act on the model's latest state.
pub(super) fn present(model: &Model, fleet: &[Report]) -> impl Iterator<Item = u32> {
    let frontends = fleet.iter().filter(|node| !node.is_server());
    frontends.filter(|node| node.has_seen(&model.name, model.epoch)).filter_map(|node| node.life)
}

/// Lives are random, so in a large fleet these are a sample.
fn witnesses(model: &Model, fleet: &[Report]) -> BTreeSet<u32> {
    BTreeSet::from_iter(present(model, fleet)).into_iter().take(MOST_WITNESSES).collect()
}

/// Whether the new version has had so few requests that any frontend's counts could tip the scale.
pub(super) fn is_barely_tried(model: &Model, fleet: &[Report]) -> bool {
    let Counts { new, mirrored, .. } = Counts::of(model, fleet);
    new.all.max(mirrored.all) < ENOUGH_TRIES
}

/// Whether frontends have come that may yet be the only ones to try the canary.
fn has_new_witnesses(model: &Model, fleet: &[Report]) -> bool {
    let Some(Rollout { phase: Phase::Canary, plan, witnesses, pauses, .. }) = &model.rollout else {
        return false;
    };
    let present = BTreeSet::from_iter(present(model, fleet));
    plan.hold_s != Some(0)
        && !pauses.is_closing
        && present.len().min(MOST_WITNESSES) > witnesses.len()
        && present.is_superset(witnesses)
        && is_barely_tried(model, fleet)
}

/// Whether counts are missing that could change the verdict. Silence is no consent: a frontend that
/// is cut off may have seen the new version fail every request.
pub fn lacks_counts(model: &Model, fleet: &[Report]) -> bool {
    let Some(Rollout { plan, witnesses, .. }) = &model.rollout else { return false };
    let is_judged = plan.canary_share > 0.0 && !plan.keep_if_worse || plan.mirror_share > 0.0;
    is_judged
        && !witnesses.is_subset(&present(model, fleet).collect())
        && is_barely_tried(model, fleet)
}

fn too_slow(model: &Model, rollout: &Rollout, fleet: &[Report]) -> String {
    let Progress { servers, frontends } = Progress::of(model, rollout, fleet);
    let digest = &model.versions[&rollout.to].digest;
    let example = fleet.iter().find_map(|node| {
        Some(format!("; {}: {}", node.member.name, node.problems.get(digest)?.reason))
    });
    format!(
        "after {} s only {} of {} servers and {} of {} frontends had loaded it{}",
        rollout.plan.load_timeout_s,
        servers.done,
        servers.of.max(rollout.servers),
        frontends.done,
        frontends.of,
        example.unwrap_or_default()
    )
}

impl Counts {
    /// Of all the nodes that act on the model's latest state.
    pub fn of(model: &Model, fleet: &[Report]) -> Self {
        Self::each(model, fleet).sum()
    }

    fn each(model: &Model, fleet: &[Report]) -> impl Iterator<Item = Self> {
        let current = fleet.iter().filter(|node| node.has_seen(&model.name, model.epoch));
        current
            .filter(|node| !node.elsewhere.contains(&model.name))
            .filter_map(|node| node.trials.get(&model.name).copied())
    }
}
