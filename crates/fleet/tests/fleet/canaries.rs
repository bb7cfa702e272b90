//! How often a canary gets the wrong verdict. The real counting and judging run on simulated fleets.
//!
//! `cargo test --test fleet print_the_rates -- --ignored --nocapture` prints the table of journal 7200.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailcut_core::frontend::Refusal;
use tailcut_fleet::rollout::{Ending, Phase, Plan, Rollout, Trial, advance};
use tailcut_fleet::{Member, Model, Report, Version};

const TICK_S: f64 = 0.05;
const TICKS_PER_REPORT: u32 = 20;
const TICKS_PER_STEP: u32 = 4;
const GROUP_SIZE: u64 = 4;
const RESTART_S: f64 = 3.0;

/// What befalls a fleet whatever its canary does.
#[derive(Clone, Copy)]
struct Fleet {
    frontends: usize,
    requests_per_s: f64,
    misses: f64,
    /// The mean time between bursts, their mean length, and the share that they miss.
    bursts: (f64, f64, f64),
    losses_per_s: f64,
    /// It answers nothing for so long from the start.
    outage_s: f64,
}

const QUIET: Fleet = Fleet {
    frontends: 2,
    requests_per_s: 400.0,
    misses: 0.0005,
    bursts: (f64::INFINITY, 1.0, 0.0),
    losses_per_s: 0.0,
    outage_s: 0.0,
};
const FLEETS: [(&str, Fleet); 11] = [
    ("quiet", QUIET),
    ("noisy", Fleet { misses: 0.01, bursts: (1.0, 0.1, 0.5), ..QUIET }),
    ("short bursts", Fleet { bursts: (5.0, 0.3, 0.9), ..QUIET }),
    ("long bursts", Fleet { bursts: (10.0, 3.0, 0.6), ..QUIET }),
    ("idle", Fleet { frontends: 1, requests_per_s: 4.0, bursts: (30.0, 5.0, 1.0), ..QUIET }),
    ("many frontends", Fleet { frontends: 40, bursts: (5.0, 0.3, 0.9), ..QUIET }),
    ("overloaded", Fleet { misses: 0.3, bursts: (5.0, 5.0, 0.6), ..QUIET }),
    ("all slow down", Fleet { bursts: (2.0, f64::INFINITY, 0.85), ..QUIET }),
    ("an outage at first", Fleet { outage_s: 17.0, ..QUIET }),
    ("a loss a minute", Fleet { losses_per_s: 1.0 / 60.0, ..QUIET }),
    ("a loss in 10 s", Fleet { losses_per_s: 0.1, ..QUIET }),
];

#[derive(Clone, Copy, PartialEq)]
enum Canary {
    Sound,
    /// It misses this share of its own requests.
    Misses(f64),
    /// Both versions miss this share for half a second after each of its requests.
    Starves(f64),
    /// This share of its requests crash a backend. Nothing is missed.
    Crashes(f64),
}

const CANARIES: [(&str, Canary); 7] = [
    ("sound", Canary::Sound),
    ("always fails", Canary::Misses(1.0)),
    ("fails 20%", Canary::Misses(0.2)),
    ("starves 90%", Canary::Starves(0.9)),
    ("starves 20%", Canary::Starves(0.2)),
    ("crashes 1 in 25", Canary::Crashes(0.04)),
    ("crashes 1 in 250", Canary::Crashes(0.004)),
];

/// The servers and their faults.
struct World {
    fleet: Fleet,
    canary: Canary,
    random: StdRng,
    is_in_burst: bool,
    starved_s: f64,
    down_s: f64,
}

impl World {
    /// Returns how many runs of requests come in this tick, and whether a backend is lost.
    fn tick(&mut self) -> (u64, bool) {
        let (gap_s, length_s, _) = self.fleet.bursts;
        let lasts_s = if self.is_in_burst { length_s } else { gap_s };
        self.is_in_burst ^= self.random.random_bool(TICK_S / lasts_s);
        (self.starved_s, self.down_s) = (self.starved_s - TICK_S, self.down_s - TICK_S);
        self.fleet.outage_s -= TICK_S;
        let runs = self.fleet.requests_per_s * TICK_S / GROUP_SIZE as f64;
        ((runs + self.random.random::<f64>()) as u64, self.crash(self.fleet.losses_per_s * TICK_S))
    }

    fn crash(&mut self, chance: f64) -> bool {
        let is_lost = self.down_s <= 0.0 && self.random.random_bool(chance);
        self.down_s = if is_lost { RESTART_S } else { self.down_s };
        is_lost
    }

    /// Returns whether a run is missed, and whether it costs a backend. Its requests share their fate.
    fn serve(&mut self, is_canary: bool) -> (bool, bool) {
        let (mut harm, mut is_lost) = (0.0, false);
        match self.canary {
            Canary::Misses(share) if is_canary => harm = share,
            Canary::Crashes(share) if is_canary => is_lost = self.crash(share * GROUP_SIZE as f64),
            Canary::Starves(share) => {
                self.starved_s = if is_canary { 0.5 } else { self.starved_s };
                harm = if self.starved_s > 0.0 { share } else { 0.0 };
            }
            _ => {}
        }
        let usual = if self.is_in_burst { self.fleet.bursts.2 } else { self.fleet.misses };
        let usual = if self.fleet.outage_s > 0.0 { 1.0 } else { usual };
        (self.random.random_bool(usual) || self.random.random_bool(harm), is_lost)
    }
}

fn world(fleet: Fleet, canary: Canary, seed: u64) -> World {
    let random = StdRng::seed_from_u64(seed);
    World { fleet, canary, random, is_in_burst: false, starved_s: 0.0, down_s: 0.0 }
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Promoted,
    Held,
    RolledBack,
}

/// Also returns after how many seconds the verdict comes.
fn roll_out(mut world: World, canary_share: f64, hold_s: u64) -> (Verdict, f64) {
    let version = |name: &str| {
        let group_size = GROUP_SIZE as usize;
        Version { digest: name.into(), group_size, ..Version::default() }
    };
    let mut model = Model::new("m", "1", version("1"));
    model.versions.insert("2".into(), version("2"));
    let plan = Plan { canary_share, hold_s: Some(hold_s), ..Plan::DEFAULT };
    model = Model { epoch: 1, ..model.start("2", plan, 1).unwrap() };

    let frontends = (0..world.fleet.frontends).map(|it| Member::frontend(&format!("f{it}"), ""));
    let members = [Member::server("s", "", "")].into_iter().chain(frontends);
    let report = |member| Report { life: Some(world.random.random()), ..Report::new(member) };
    let mut reports = Vec::from_iter(members.map(report));
    let trials = Vec::from_iter(reports.iter().map(|_| Trial::default()));
    let (mut stepped_at, mut turn) = (0, world.random.random::<f64>());
    for tick in 0.. {
        if tick % TICKS_PER_REPORT == 0 {
            trials.iter().for_each(Trial::tick);
        }
        if tick == stepped_at || tick % TICKS_PER_REPORT == 0 {
            let rollout = model.rollout.as_ref().unwrap();
            for (report, trial) in reports.iter_mut().zip(&trials) {
                trial.enter(rollout.stage(), rollout.pauses.round);
                report.trials.insert("m".into(), trial.counts());
                report.epochs = Arc::new([("m".into(), model.epoch)].into());
                report.loaded = Arc::new(["1".into(), "2".into()].into());
            }
            if world.down_s > 0.0 {
                reports[0].loaded = Arc::default();
            }
        }
        let (runs, is_lost) = world.tick();
        trials[0].count_lost_backends(is_lost.into());
        for _ in 0..runs {
            let trial = &trials[world.random.random_range(1..trials.len())];
            turn = turn.fract() + canary_share;
            let is_canary = turn >= 1.0 && !trial.is_paused();
            let (is_missed, is_lost) = world.serve(is_canary);
            trials[0].count_lost_backends(is_lost.into());
            let ending = match is_missed {
                true => Ending::Missed { refusal: Refusal::Deadline, allowed: Duration::MAX },
                false => Ending::Answered { took: Duration::ZERO },
            };
            let tickets = [(); GROUP_SIZE as usize].map(|()| trial.open_request(is_canary));
            tickets.into_iter().for_each(|ticket| trial.end_request(ticket, ending));
        }
        let waited = Duration::from_secs_f64(f64::from(tick - stepped_at) * TICK_S);
        if tick % TICKS_PER_STEP == 0
            && let Some(next) = advance(&model, &reports, waited)
        {
            (model, stepped_at) = (Model { epoch: next.epoch + 1, ..next }, tick + 1);
            let verdict = match model.rollout.as_ref().unwrap() {
                Rollout { phase: Phase::Promoting, .. } => Verdict::Promoted,
                Rollout { phase: Phase::RollingBack { .. }, .. } => Verdict::RolledBack,
                rollout if rollout.is_held() => Verdict::Held,
                _ => continue,
            };
            return (verdict, f64::from(tick) * TICK_S);
        }
    }
    unreachable!("every rollout ends")
}

/// The share of each verdict, and the mean time to any.
struct Rates {
    promoted: f64,
    held: f64,
    rolled_back: f64,
    took_s: f64,
}

fn rates(runs: u32, fleet: Fleet, canary: Canary, share: f64, hold_s: u64) -> Rates {
    let run = |seed| roll_out(world(fleet, canary, seed), share, hold_s);
    let (verdicts, runs) = (Vec::from_iter((0..runs.into()).map(run)), f64::from(runs));
    let [promoted, held, rolled_back] = [Verdict::Promoted, Verdict::Held, Verdict::RolledBack]
        .map(|verdict| verdicts.iter().filter(|it| it.0 == verdict).count() as f64 / runs);
    Rates {
        promoted,
        held,
        rolled_back,
        took_s: verdicts.iter().map(|it| it.1).sum::<f64>() / runs,
    }
}

#[test]
fn a_sound_canary_is_seldom_rolled_back_whatever_befalls_its_fleet() {
    for (name, fleet) in FLEETS {
        let Rates { rolled_back, .. } = rates(100, fleet, Canary::Sound, 1.0, 10);
        assert!(rolled_back < 0.08, "{name}: {rolled_back}");
    }
}

#[test]
fn a_sound_canary_is_promoted_by_itself_once_its_fleet_is_calm() {
    for fleet in [QUIET, Fleet { outage_s: 17.0, ..QUIET }, Fleet { requests_per_s: 4.0, ..QUIET }]
    {
        for share in [0.1, 1.0] {
            let Rates { promoted, .. } = rates(100, fleet, Canary::Sound, share, 10);
            assert!(promoted > 0.97, "{share}: {promoted}");
        }
    }
}

#[test]
fn a_canary_that_harms_both_versions_is_rolled_back_at_any_share() {
    for canary in [Canary::Starves(0.9), Canary::Crashes(0.04)] {
        for share in [0.1, 0.5, 1.0] {
            let Rates { rolled_back, .. } = rates(100, QUIET, canary, share, 10);
            assert!(rolled_back > 0.98, "{share}: {rolled_back}");
        }
    }
}

#[test]
fn a_canary_that_fails_now_and_then_goes_though_traffic_is_light_and_an_outage_came_first() {
    for outage_s in [0.0, 17.0] {
        let fleet = Fleet { requests_per_s: 80.0, outage_s, ..QUIET };
        let Rates { rolled_back, took_s, .. } = rates(100, fleet, Canary::Misses(0.2), 1.0, 10);
        assert!(rolled_back > 0.85 && took_s < 70.0, "{outage_s}: {rolled_back}, {took_s}");
    }
}

#[test]
fn no_trouble_in_the_fleet_gets_a_canary_promoted_that_misses_or_starves() {
    let harmful =
        CANARIES.iter().filter(|it| matches!(it.1, Canary::Misses(_) | Canary::Starves(_)));
    for (harm, canary) in harmful {
        for (name, fleet) in FLEETS.iter().filter(|it| it.0 != "idle") {
            for share in [0.1, 1.0] {
                let Rates { promoted, .. } = rates(25, *fleet, *canary, share, 10);
                assert!(promoted < 0.1, "{harm}, {name}, {share}: {promoted}");
            }
        }
    }
}

#[test]
fn light_traffic_seldom_gets_a_canary_promoted_that_always_fails() {
    let fleet = Fleet { requests_per_s: 4.0, ..QUIET };
    let Rates { promoted, .. } = rates(200, fleet, Canary::Misses(1.0), 0.1, 10);
    assert!(promoted < 0.1, "{promoted}");
}

#[test]
#[ignore = "it prints a table, and checks nothing"]
fn print_the_rates() {
    for (share, hold_s, runs, canaries) in
        [(0.1, 10, 1000, 7), (1.0, 10, 1000, 7), (0.5, 3600, 100, 1)]
    {
        let canaries = &CANARIES[..canaries];
        println!("\nShare {share}, {hold_s} s, {runs} runs each: % wrong, % held, and the time");
        println!("| | {} |", Vec::from_iter(canaries.iter().map(|it| it.0)).join(" | "));
        let row = |(name, fleet): (&str, Fleet)| {
            let cells = canaries.iter().map(|&(_, canary)| {
                let Rates { promoted, held, rolled_back, took_s } =
                    rates(runs, fleet, canary, share, hold_s);
                let wrong = if canary == Canary::Sound { rolled_back } else { promoted };
                format!("{:.1}, {:.0}, {took_s:.0} s", 100.0 * wrong, 100.0 * held)
            });
            format!("| {name} | {} |", Vec::from_iter(cells).join(" | "))
        };
        std::thread::scope(|scope| {
            let rows = FLEETS.map(|it| scope.spawn(move || row(it)));
            rows.into_iter().for_each(|it| println!("{}", it.join().unwrap()));
        });
    }
}
