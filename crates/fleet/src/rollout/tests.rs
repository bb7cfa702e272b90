use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};

use super::advance::{PATIENCE, advance};
use crate::records::{
    Counts, Member, Model, Outcome, Period, Phase, Plan, Problem, Report, Rollout, Stage, Tally,
    Version,
};

const NOW: Duration = Duration::ZERO;
const HOLD: Duration = Duration::from_secs(10);
const AGES: Duration = Duration::from_secs(1000);

fn deployed() -> Model {
    let version = |name: &str| Version { digest: name.into(), group_size: 4, ..Version::default() };
    let mut model = Model::new("m", "1", version("1"));
    model.versions.extend(["2", "3"].map(|name| (name.to_owned(), version(name))));
    model
}

/// What the store does to a changed model.
fn stored(model: Model) -> Model {
    Model { epoch: model.epoch + 1, ..model }
}

fn started() -> Model {
    stored(deployed().start("2", Plan::DEFAULT, 10).unwrap())
}

/// Ten servers and then two frontends, all up to date.
fn fleet(model: &Model) -> Vec<Report> {
    let servers = (0..10).map(|i| Member::server(&format!("s{i}"), "", ""));
    let frontends = (0..2).map(|i| Member::frontend(&format!("f{i}"), ""));
    let report = |(member, life)| Report {
        life: Some(life),
        epochs: Arc::new([(model.name.clone(), model.epoch)].into()),
        loaded: Arc::new(model.live().map(|version| version.digest.clone()).collect()),
        ..Report::new(member)
    };
    servers.chain(frontends).zip(0..).map(report).collect()
}

fn phase_after(model: &Model, fleet: &[Report], waited: Duration) -> Option<Phase> {
    Some(advance(model, fleet, waited)?.rollout?.phase)
}

fn run_to_end(mut model: Model) -> Model {
    while let Some(next) = advance(&model, &fleet(&model), AGES) {
        model = stored(next);
    }
    model
}

#[test]
fn a_rollout_loads_then_tries_a_canary_then_promotes() {
    let loading = started();
    assert_eq!(loading.default_version().digest, "1");
    let canary = stored(advance(&loading, &fleet(&loading), NOW).unwrap());
    assert_eq!(advance(&canary, &fleet(&canary), HOLD / 2), None);
    let closing = stored(advance(&canary, &fleet(&canary), HOLD).unwrap());
    assert_eq!(closing.default_version().digest, "1");
    assert_eq!(advance(&closing, &fleet(&canary), NOW), None, "the counts are not fresh");
    let promoting = stored(advance(&closing, &fleet(&closing), NOW).unwrap());
    assert_eq!((&*promoting.default_version().digest, promoting.live().count()), ("2", 2));

    assert_eq!(advance(&promoting, &fleet(&canary), NOW), None, "frontends still use version 1");
    let done = advance(&promoting, &fleet(&promoting), NOW).unwrap();
    assert_eq!((&*done.current, done.live().count()), ("2", 1));
}

#[test]
fn a_second_start_does_not_pass_a_canary_off_as_a_mirror() {
    let mirror = Plan { canary_share: 0.0, mirror_share: 0.1, hold_s: None, ..Plan::DEFAULT };
    assert!(started().start("2", mirror, 10).is_err());
    let mirroring = deployed().start("2", mirror, 10).unwrap();
    assert!(mirroring.clone().start("2", Plan::DEFAULT, 10).is_err());
    assert_eq!(mirroring.clone().start("2", mirror, 10).unwrap(), mirroring);
}

#[test]
fn a_rollout_waits_for_a_straggler_but_not_for_ever() {
    let model = started();
    let mut fleet = fleet(&model);
    Arc::make_mut(&mut fleet[0].loaded).remove("2");
    assert_eq!(phase_after(&model, &fleet, PATIENCE / 2), None);
    assert_eq!(phase_after(&model, &fleet, PATIENCE), Some(Phase::Canary));

    Arc::make_mut(&mut fleet[1].loaded).remove("2");
    assert_eq!(phase_after(&model, &fleet, PATIENCE), None);
    let reason = "after 300 s only 8 of 10 servers and 2 of 2 frontends had loaded it".into();
    assert_eq!(phase_after(&model, &fleet, AGES), Some(Phase::RollingBack { reason }));
}

#[test]
fn lapsed_leases_do_not_pass_for_a_ready_fleet() {
    let model = started();
    assert_eq!(phase_after(&model, &[], PATIENCE), None);
    assert_eq!(phase_after(&model, &fleet(&model)[5..], PATIENCE), None);
    assert_eq!(phase_after(&model, &fleet(&model)[4..], NOW), Some(Phase::Canary));
}

#[test]
fn only_a_fresh_and_fatal_failure_stops_it() {
    let model = started();
    let failing = |fatal, epoch| {
        let mut fleet = fleet(&model);
        Arc::make_mut(&mut fleet[3].loaded).remove("2");
        fleet[3].problems.insert("2".into(), Problem { reason: "bad op".into(), fatal });
        Arc::make_mut(&mut fleet[3].epochs).insert("m".into(), epoch);
        phase_after(&model, &fleet, NOW)
    };
    let reason = "s3 could not load it: bad op".into();
    assert_eq!(failing(true, model.epoch), Some(Phase::RollingBack { reason }));
    assert_eq!(failing(false, model.epoch), None);
    assert_eq!(failing(true, model.epoch - 1), None);
}

#[test]
fn a_held_canary_waits_for_an_order() {
    let held = run_to_end(started().canary(0.5).unwrap());
    assert!(held.rollout.as_ref().unwrap().is_held());
    assert_eq!(run_to_end(held.clone().promote().unwrap()).current, "2");
    assert_eq!(run_to_end(held.roll_back(10).unwrap()).current, "1");
}

#[test]
fn promoting_early_still_waits_for_the_servers() {
    let model = stored(started().promote().unwrap());
    assert_eq!(phase_after(&model, &fleet(&deployed()), NOW), None);
    assert_eq!(phase_after(&model, &fleet(&model), NOW), Some(Phase::Promoting));
}

#[test]
fn a_second_rollback_does_not_roll_forward() {
    let undone = run_to_end(stored(run_to_end(started()).roll_back(10).unwrap()));
    assert_eq!(undone.current, "1");
    assert!(matches!(undone.outcome, Some(Outcome::RolledBack { .. })));
    assert_eq!(undone.clone().roll_back(10).unwrap(), undone);
}

fn going_back() -> Model {
    stored(run_to_end(started()).roll_back(10).unwrap())
}

/// The fleet, of which the first servers cannot load version 1.
fn with_broken(model: &Model, servers: usize) -> Vec<Report> {
    let mut fleet = fleet(model);
    for server in &mut fleet[..servers] {
        Arc::make_mut(&mut server.loaded).remove("1");
        server.problems.insert("1".into(), Problem { reason: "no memory".into(), fatal: true });
    }
    fleet
}

#[test]
fn going_back_waits_for_no_server_that_is_dead_or_broken() {
    let model = going_back();
    assert_eq!(phase_after(&model, &fleet(&model)[7..], NOW), None, "their leases may have lapsed");
    assert_eq!(phase_after(&model, &fleet(&model)[7..], PATIENCE), Some(Phase::Promoting));
    assert_eq!(phase_after(&model, &with_broken(&model, 4), PATIENCE), Some(Phase::Promoting));
}

#[test]
fn going_back_waits_for_half_of_the_frontends() {
    let model = going_back();
    let mut fleet = fleet(&model);
    Arc::make_mut(&mut fleet[10].loaded).remove("1");
    assert_eq!(phase_after(&model, &fleet, PATIENCE), Some(Phase::Promoting));
    Arc::make_mut(&mut fleet[11].loaded).remove("1");
    assert_eq!(phase_after(&model, &fleet, PATIENCE), None);
}

#[test]
fn going_back_can_be_tried_again_and_gives_way_to_no_canary() {
    let model = going_back();
    let failed = run_to_end(stored(advance(&model, &with_broken(&model, 10), NOW).unwrap()));
    assert_eq!(failed.current, "2");
    assert_eq!(run_to_end(stored(failed.roll_back(10).unwrap())).current, "1");
    for hold_s in [Some(10), None] {
        assert!(model.clone().start("3", Plan { hold_s, ..Plan::DEFAULT }, 10).is_err());
    }
}

#[test]
fn a_rollout_that_replaces_a_rollback_never_ends_on_the_withdrawn_version() {
    let at_once = Plan { hold_s: Some(0), ..Plan::DEFAULT };
    let model = stored(going_back().start("3", at_once, 10).unwrap());
    let finished = run_to_end(model.clone());
    assert_eq!(finished.current, "3");
    let reason = "no memory".to_owned();
    let mut failed = model.clone();
    failed.rollout.as_mut().unwrap().phase = Phase::RollingBack { reason };
    for next in [failed, model.roll_back(10).unwrap(), finished.roll_back(10).unwrap()] {
        assert_eq!(run_to_end(stored(next)).current, "1");
    }
}

#[test]
fn any_mix_of_orders_and_steps_is_safe_and_comes_to_rest() {
    for seed in 0..500 {
        let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
        let mut model = deployed();
        for _ in 0..40 {
            let (choice, to) = (rng.random_range(0..8), rng.random_range(1..=3).to_string());
            let order = |model: Model| match choice {
                0 => model.start(&to, Plan::DEFAULT, 10).ok(),
                1 => model.canary(0.3).ok(),
                2 => model.promote().ok(),
                3 => model.roll_back(10).ok(),
                _ => None,
            };
            let mut reports = fleet(&model);
            reports.retain(|_| rng.random_bool(0.8));
            let waited = [NOW, HOLD, PATIENCE, AGES][rng.random_range(0..4)];
            let next = match order(model.clone()) {
                Some(once) => {
                    assert_eq!(order(once.clone()).as_ref(), Some(&once), "seed {seed}");
                    once
                }
                None => advance(&model, &reports, waited).unwrap_or(model.clone()),
            };
            // Traffic only ever moves between versions that were loaded before and stay loaded.
            assert!(model.live().any(|live| live == next.default_version()), "seed {seed}");
            assert!(next.live().any(|live| live == model.default_version()), "seed {seed}");
            model = stored(next);
        }
        assert!(run_to_end(model).rollout.is_none_or(|rollout| rollout.is_held()), "seed {seed}");
    }
}

#[test]
fn a_canary_is_rolled_back_only_if_it_clearly_misses_more_than_the_old_version() {
    let loading = started();
    let mut canary = stored(advance(&loading, &fleet(&loading), NOW).unwrap());
    // Each of the two frontends has these counts.
    let is_rolled_back = |canary: &Model, old: [u64; 2], new: [u64; 2]| {
        let [old, new] = [old, new].map(|[missed, all]| Tally { all, missed, harmful: 0 });
        let mut fleet = fleet(canary);
        for frontend in &mut fleet[10..] {
            frontend.trials.insert("m".into(), Counts { old, new, ..Counts::default() });
        }
        matches!(phase_after(canary, &fleet, HOLD), Some(Phase::RollingBack { .. }))
    };
    assert!(is_rolled_back(&canary, [0, 90], [10, 10]), "it always fails");
    assert!(is_rolled_back(&canary, [300, 540_000], [200, 60_000]), "it misses six times as much");
    assert!(is_rolled_back(&canary, [0, 0], [499, 500]), "it has all the traffic, and fails");
    assert!(!is_rolled_back(&canary, [0, 900], [4, 100]), "one group was lost");
    assert!(!is_rolled_back(&canary, [4500, 9000], [550, 1000]), "the whole fleet is in trouble");
    assert!(!is_rolled_back(&canary, [0, 0], [50, 500]), "there is nothing to compare it with");
    canary.rollout.as_mut().unwrap().plan.keep_if_worse = true;
    assert!(!is_rolled_back(&canary, [0, 90], [10, 10]));
}

#[test]
fn a_version_that_crashes_servers_is_worse_though_the_old_one_misses_as_much() {
    let tally = |harmful| Tally { all: 1000, missed: 150, harmful };
    let canary = |old, new| Counts { old: tally(old), new: tally(new), ..Counts::default() };
    assert!(canary(0, 3).is_worse() && !canary(0, 2).is_worse() && !canary(20, 30).is_worse());
    assert!(Counts { mirrored: tally(3), ..Counts::default() }.is_worse());
}

#[test]
fn hopeless_requests_do_not_hide_a_canary_that_always_fails() {
    let tally = |missed| Tally { all: 400, missed, harmful: 0 };
    let canary = |missed| Counts { old: tally(300), new: tally(missed), ..Counts::default() };
    assert!(canary(400).is_worse() && !canary(330).is_worse());
}

/// A canary whose time is up, and which waits for the frontends' last counts.
fn closing() -> Model {
    let loading = started();
    let canary = stored(advance(&loading, &fleet(&loading), NOW).unwrap());
    stored(advance(&canary, &fleet(&canary), HOLD).unwrap())
}

fn counted(missed: u64, all: u64) -> Counts {
    let old = Tally { all: 9 * all, ..Tally::default() };
    Counts { old, new: Tally { all, missed, harmful: 0 }, ..Counts::default() }
}

#[test]
fn a_frontend_that_has_gone_with_its_counts_gives_no_consent() {
    let model = closing();
    let mut fleet = fleet(&model);
    assert_eq!(phase_after(&model, &fleet[..11], PATIENCE), None);
    assert!(matches!(phase_after(&model, &fleet[..11], AGES), Some(Phase::RollingBack { .. })));
    let forced = model.clone().forgo_lost_counts();
    assert_eq!(phase_after(&forced, &fleet[..11], NOW), Some(Phase::Promoting));

    fleet[11].life = Some(99);
    assert_eq!(phase_after(&model, &fleet, NOW), None, "its successor has had no time to count");
    assert_eq!(phase_after(&model, &fleet, PATIENCE), Some(Phase::Promoting));

    fleet[10].trials.insert("m".into(), counted(0, 100));
    assert_eq!(phase_after(&model, &fleet[..11], NOW), Some(Phase::Promoting), "the rest tried it");
}

#[test]
fn a_canary_is_not_promoted_before_every_server_has_given_its_last_counts() {
    let held = run_to_end(started().canary(0.5).unwrap());
    let promoted = stored(held.clone().promote().unwrap());
    let next = |nodes: &[Report]| advance(&promoted, nodes, NOW).and_then(|it| it.rollout);
    let mut nodes = fleet(&promoted);
    nodes[10].trials.insert("m".into(), counted(0, 100));
    let running = Period { lost_backends: 10, ..Period::default() };
    nodes[0].trials.insert("m".into(), Counts { running, ..Counts::default() });
    assert_eq!(next(&nodes).unwrap().pauses.stage, Stage::Draining);

    nodes[0].epochs = fleet(&held)[0].epochs.clone();
    assert_eq!(next(&nodes), None, "the server that lost its backend has not heard of the order");
    assert_eq!(next(&nodes[1..]).unwrap().phase, Phase::Promoting, "its lease has ended");
}

#[test]
fn one_frontends_verdict_is_not_lost_in_the_sum() {
    let model = closing();
    let mut fleet = fleet(&model);
    fleet[10].trials.insert("m".into(), counted(0, 100_000));
    fleet[11].trials.insert("m".into(), counted(20, 20));
    assert!(matches!(phase_after(&model, &fleet, NOW), Some(Phase::RollingBack { .. })));
}

#[test]
fn starting_the_version_that_served_abandons_the_rollout() {
    let abandoned = stored(closing().start("1", Plan::DEFAULT, 10).unwrap());
    assert_eq!(run_to_end(abandoned).current, "1");
}

#[test]
fn a_canary_is_not_promoted_while_its_requests_are_still_open() {
    let model = closing();
    let mut fleet = fleet(&model);
    fleet[10].trials.insert("m".into(), Counts { open: 50, ..counted(0, 50) });
    assert_eq!(advance(&model, &fleet, PATIENCE), None);
    assert_eq!(phase_after(&model, &fleet, AGES), Some(Phase::Promoting), "no deadline is so long");
    fleet[10].trials.insert("m".into(), Counts { open: 50, ..counted(0, 500) });
    assert_eq!(phase_after(&model, &fleet, NOW), Some(Phase::Promoting));
}

#[test]
fn a_frontend_that_comes_during_the_canary_is_missed_if_it_goes() {
    let loading = started();
    let canary = stored(advance(&loading, &fleet(&loading)[..11], NOW).unwrap());
    let canary = stored(advance(&canary, &fleet(&canary), NOW).unwrap());
    assert_eq!(advance(&canary, &fleet(&canary), NOW), None);
    assert_eq!(advance(&canary, &fleet(&canary)[..11], PATIENCE), None);
}

#[test]
fn only_a_rollback_passes_for_the_repeat_of_one() {
    let fixing = || stored(run_to_end(started()).start("3", Plan::DEFAULT, 10).unwrap());
    assert!(run_to_end(fixing().roll_back(10).unwrap()).roll_back(10).is_ok());
    for ended in [fixing().vacate("3", 10), fixing().abandon()] {
        assert!(run_to_end(ended).roll_back(10).is_err());
    }
}

#[test]
fn a_rollout_ends_only_after_the_requests_that_were_given_the_old_version() {
    let promoting = |model: Model| stored(advance(&model, &fleet(&model), NOW).unwrap());
    let has_ended = |model: &Model, waited| {
        let mut fleet = fleet(model);
        fleet[11].finishing.insert("m".into());
        advance(model, &fleet, waited).is_some()
    };
    let model = promoting(closing());
    assert!(!has_ended(&model, PATIENCE));
    assert!(has_ended(&model, AGES), "no deadline is so long");
    assert!(has_ended(&promoting(going_back()), NOW), "a bad version gets no more time");
}

#[test]
fn a_rollback_is_not_confirmed_while_the_last_one_is_being_given_up() {
    let model = going_back();
    let giving_up = stored(advance(&model, &with_broken(&model, 10), NOW).unwrap());
    assert_eq!(run_to_end(giving_up.clone()).current, "2");
    assert!(giving_up.roll_back(10).is_err());
}

#[test]
fn one_lost_run_on_one_frontend_is_no_verdict_however_long_the_runs() {
    let mut model = closing();
    model.versions.get_mut("2").unwrap().group_size = 16;
    let mut fleet = fleet(&model);
    fleet[10].trials.insert("m".into(), counted(0, 100_000));
    fleet[11].trials.insert("m".into(), counted(16, 96));
    assert_eq!(phase_after(&model, &fleet, NOW), Some(Phase::Promoting));
    fleet[11].trials.insert("m".into(), counted(64, 64));
    assert!(matches!(phase_after(&model, &fleet, NOW), Some(Phase::RollingBack { .. })));
}

#[test]
fn a_canary_that_has_missed_most_requests_is_promoted_only_if_a_pause_has_excused_it() {
    let next = |model: &Model, [old, new]: [u64; 2], waited| {
        let [old, new] = [old, new].map(|missed| Tally { all: 445, missed, harmful: 0 });
        let mut fleet = fleet(model);
        fleet[10].trials.insert("m".into(), Counts { old, new, ..Counts::default() });
        advance(model, &fleet, waited).and_then(|it| it.rollout)
    };
    let goes = |next: Option<Rollout>| matches!(next.unwrap().phase, Phase::RollingBack { .. });
    for missed in [[427, 445], [445, 445]] {
        assert!(goes(next(&closing(), missed, NOW)));
    }
    let shared = |model: Model| next(&model, [300, 300], NOW).unwrap();
    assert!(shared(closing()).is_held(), "the trouble need not be its own");
    assert_eq!(shared(closing().promote().unwrap()).phase, Phase::Promoting);

    let mut excused = stored(advance(&started(), &fleet(&started()), NOW).unwrap());
    excused.rollout.as_mut().unwrap().pauses.cleared = 1;
    assert!(next(&excused, [427, 440], HOLD).unwrap().is_held());
    assert_eq!(next(&excused, [445, 445], PATIENCE), None, "it may yet answer");
    assert!(goes(next(&excused, [445, 445], AGES)));
    assert_eq!(next(&excused.promote().unwrap(), [445, 445], NOW).unwrap().phase, Phase::Promoting);
}

#[test]
fn a_pause_holds_up_a_promotion_unless_it_is_forced_or_the_old_version_must_go() {
    let mut paused = closing();
    paused.rollout.as_mut().unwrap().pauses.stage = Stage::Paused;
    assert_eq!(phase_after(&paused, &fleet(&paused), NOW), None);
    for model in [paused.clone().forgo_lost_counts(), paused.vacate("1", 10)] {
        assert_eq!(phase_after(&model, &fleet(&model), NOW), Some(Phase::Promoting));
    }
}

#[test]
fn a_rollout_that_is_rolled_back_does_not_change_who_takes_over() {
    let at_once = Plan { hold_s: Some(0), ..Plan::DEFAULT };
    let on_2 = run_to_end(stored(deployed().start("2", at_once, 10).unwrap()));
    let trying_3 = stored(on_2.clone().start("3", at_once, 10).unwrap());
    let stopped = run_to_end(stored(trying_3.clone().roll_back(10).unwrap()));
    assert_eq!(stopped.successor("2"), Some("1"), "not the canary that was turned down");
    assert_eq!(stopped.without("1").unwrap().successor("2"), None);

    let undone = run_to_end(stored(run_to_end(trying_3).roll_back(10).unwrap()));
    assert_eq!((&*undone.current, undone.successor("2")), ("2", Some("1")));

    let not_vacated = run_to_end(stored(on_2.vacate("2", 10).roll_back(10).unwrap()));
    assert_eq!((&*not_vacated.current, not_vacated.successor("2")), ("2", Some("1")));
}

#[test]
fn a_rollout_that_is_still_rolling_back_does_not_change_who_takes_over() {
    let at_once = Plan { hold_s: Some(0), ..Plan::DEFAULT };
    let on_2 = run_to_end(stored(deployed().start("2", at_once, 10).unwrap()));
    let stopping = stored(on_2.start("3", at_once, 10).unwrap().roll_back(10).unwrap());
    assert_eq!(stopping.clone().vacate("2", 0).current, "1");
    assert_eq!((stopping.successor("2"), stopping.successor("3")), (Some("1"), Some("2")));
}

#[test]
fn a_second_start_replaces_the_plan_or_fails() {
    let held = Plan { canary_share: 0.0, hold_s: None, ..Plan::DEFAULT };
    for model in [started(), closing()] {
        let model = run_to_end(stored(model.start("2", held, 10).unwrap()));
        assert_eq!(model.rollout.as_ref().map(|it| it.plan), Some(held));
        assert_eq!(run_to_end(stored(model.start("2", Plan::DEFAULT, 10).unwrap())).current, "2");
    }
    let promoting = stored(advance(&closing(), &fleet(&closing()), NOW).unwrap());
    assert!(promoting.clone().start("2", held, 10).is_err());
    assert_eq!(promoting.clone().start("2", Plan::DEFAULT, 10).unwrap(), promoting);
    assert!(going_back().start("1", held, 10).is_err());
}

#[test]
fn a_withdrawal_waits_for_no_lease_to_end() {
    let before = run_to_end(started());
    for model in [going_back(), stored(before.clone().vacate("2", 10))] {
        for (lost, seconds) in [(1, 1), (5, 1), (9, 3)] {
            let nodes = [&fleet(&before)[..lost], &fleet(&model)[lost..]].concat();
            let phase = phase_after(&model, &nodes, Duration::from_secs(seconds));
            assert_eq!(phase, Some(Phase::Promoting), "{lost} lost");
        }
        let all_lost = |seconds| phase_after(&model, &fleet(&before), Duration::from_secs(seconds));
        assert_eq!([all_lost(4), all_lost(5)], [None, Some(Phase::Promoting)]);
        let mut loading = fleet(&model);
        loading[..10].iter_mut().for_each(|server| server.loaded = Arc::default());
        assert_eq!(phase_after(&model, &loading, PATIENCE), None, "no server has it yet");
    }
}

#[test]
fn a_canary_is_promoted_though_the_fleet_has_shrunk() {
    assert_eq!(phase_after(&closing(), &fleet(&closing())[7..], NOW), Some(Phase::Promoting));
}

#[test]
fn going_back_waits_for_a_lost_frontend_only_once() {
    let (before, loading) = (run_to_end(started()), going_back());
    let promoting = stored(advance(&loading, &fleet(&loading), NOW).unwrap());
    assert_eq!(advance(&promoting, &fleet(&loading), NOW), None);
    assert_eq!(advance(&promoting, &fleet(&before), NOW).unwrap().current, "1");
}

#[test]
fn lost_nodes_keep_no_other_frontend_on_a_withdrawn_version_for_two_seconds() {
    let (before, model) = (run_to_end(started()), going_back());
    let nodes = [&fleet(&before)[1..], &fleet(&model)[..1], &fleet(&model)[11..]].concat();
    assert_eq!(phase_after(&model, &nodes, Duration::from_millis(1500)), Some(Phase::Promoting));
}
