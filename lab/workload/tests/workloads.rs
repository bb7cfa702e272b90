use std::collections::BTreeSet;
use std::time::Duration;

use tailcut_core::frontend::Cause;
use tailcut_workload::{Change, Ending, Job, ModelClock, Node, Spent, Tally, Workload};

const BASE: &str = "duration_s = 100\nwarmup_s = 10\ndeadline_ms = 60
[fleet]\nservers = 8\nspare = 0.25\nfrontends = 2\nracks = 5
[service]\nlanes = 10\nmedian_ms = 32\nsigma = 0.1
[traffic]\nqps = [[0, 2000]]\n";

fn workload(more: &str) -> Workload {
    format!("{BASE}{more}").parse().unwrap()
}

fn fault(keys: &str) -> String {
    format!("[[faults]]\n{}\n", keys.replace(", ", "\n"))
}

#[track_caller]
fn assert_near(value: f64, expected: f64, share: f64) {
    assert!((value - expected).abs() <= expected * share, "{value} is not near {expected}");
}

#[test]
fn every_shipped_workload_loads() {
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
    let folders = [root.to_owned(), format!("{root}/goals")];
    let files = folders.iter().flat_map(|folder| std::fs::read_dir(folder).unwrap());
    for path in files.map(|file| file.unwrap().path()) {
        if path.extension().is_some_and(|extension| extension == "toml") {
            let workload = Workload::load(&path).unwrap();
            let events = workload.fault_schedule(workload.fleet.with_spares(), 3);
            assert!(events.is_sorted_by_key(|event| event.at));
            assert!(events.iter().all(|event| event.at >= workload.warmup()));
        }
    }
}

#[test]
fn a_fault_strikes_a_whole_zone_or_some_of_one() {
    let struck = |keys| {
        let text = format!("{}{}", BASE.replace("racks = 5", "racks = 5\nzones = 2"), fault(keys));
        let events = text.parse::<Workload>().unwrap().fault_schedule(10, 3);
        Vec::from_iter(BTreeSet::from_iter(events.iter().map(|event| event.node)))
    };
    let servers = [1, 3, 6, 8].map(Node::Server);
    let zone = struck("kind = 'cut', target = 'zone', zone = 1, at_s = 1");
    assert_eq!(zone, [&servers[..], &[Node::Frontend(1), Node::Control(1)]].concat());
    let stalled =
        struck("kind = 'stalls', count = 2, zone = 1, share = 0.5, median_ms = 99, sigma = 0");
    assert!(stalled.len() == 2 && stalled.iter().all(|node| servers.contains(node)));
}

#[test]
fn errors_name_the_key() {
    let with = |keys| format!("{BASE}{}", fault(keys));
    for (text, key) in [
        (BASE.replace("lanes", "lames"), "lames"),
        (BASE.replace("racks = 5", ""), "racks"),
        (BASE.replace("racks = 5", "racks = 11"), "fleet.racks"),
        (BASE.replace("racks = 5", "racks = 5\nzones = 6"), "fleet.zones"),
        (format!("{BASE}zone_weights = [2, 1]"), "traffic.zone_weights"),
        (format!("{BASE}[network]\njitter_ms = -1"), "network.jitter_ms"),
        (with("kind = 'kill', target = 'rack', at_s = 1, zone = 1"), "faults[0].zone"),
        (BASE.replace("servers = 8", "servers = -8"), "servers"),
        (BASE.replace("sigma = 0.1", "sigma = nan"), "service.sigma"),
        (BASE.replace("[[0, 2000]]", "[[5, 1], [2, 1]]"), "traffic.qps"),
        (BASE.replace("sigma = 0.1", "sigma = 0.1\ncrowding = 2"), "service.crowding"),
        (with("kind = 'melt'"), "kind"),
        (with("kind = 'link', target = 'server', at_s = 1"), "faults[0].loss"),
        (with("kind = 'vanish', target = 'frontend', at_s = 1"), "faults[0].target"),
        (format!("{BASE}[network]\nloss = 1"), "network.loss"),
        (
            format!("{BASE}streams = [{{ name = 'a', tenant = 'a' }}, {{ name = 'b' }}]"),
            "[1].tenant",
        ),
        (with("kind = 'pause', target = 'model', at_s = 1"), "faults[0].target"),
        (with("kind = 'kill', at_s = 1"), "faults[0].target"),
        (with("kind = 'kill', target = 'rack', at_s = 1, count = 6"), "faults[0].count"),
        (with("kind = 'kill', target = 'rack', at_s = 1, count = 'most'"), "count"),
        (with("kind = 'cut', target = 'rack', at_s = 1, wipe = true"), "faults[0].wipe"),
        (with("kind = 'slow', target = 'frontend', at_s = 1, factor = 2"), "faults[0].target"),
        (format!("{BASE}[[rollouts]]\nat_s = 101\nto = '2'"), "rollouts[0].at_s"),
    ] {
        let error = text.parse::<Workload>().unwrap_err().to_string();
        assert!(error.contains(key), "`{key}` is not in: {error}");
    }
}

#[test]
fn arrivals_follow_ramps_shares_and_bursts() {
    let text = BASE.replace("[[0, 2000]]", "[[0, 3000], [20, 0], [40, 0], [50, 6000]]");
    let workload: Workload = format!("{text}frontend_zipf = 1\nburst = 3").parse().unwrap();
    let arrivals: Vec<_> = workload.arrivals(0, 100).collect();
    let between =
        |from, to| arrivals.iter().filter(|a| (from..to).contains(&a.due.as_secs())).count() as f64;
    for (from, to, rate) in
        [(0, 10, 2000), (10, 20, 1500), (30, 50, 0), (50, 60, 2000), (60, 110, 4000)]
    {
        assert_near(between(from, to), ((to - from) * rate) as f64, 0.06);
    }
    assert_eq!(between(110, 999), 0.0);
    assert!(arrivals.is_sorted_by_key(|arrival| arrival.due));
    assert_near(
        arrivals.len() as f64 / arrivals.chunk_by(|a, b| a.due == b.due).count() as f64,
        3.0,
        0.02,
    );

    let of_rank = |rank| arrivals.iter().filter(|arrival| arrival.image == rank).count() as f64;
    assert_near(of_rank(0) / of_rank(3), 4.0, 0.05);
    assert!(of_rank(99) > 0.0 && of_rank(100) == 0.0);
}

#[test]
fn the_seed_decides_everything() {
    let first = workload(&fault("kind = 'stalls', share = 0.01, median_ms = 100, sigma = 0.8"));
    let other = Workload { seed: 2, ..first.clone() };
    assert!(first.arrivals(0, 10).eq(first.arrivals(0, 10)));
    assert!(first.arrivals(0, 10).ne(first.arrivals(1, 10)));
    assert!(first.arrivals(1, 10).ne(other.arrivals(0, 10)));
    assert_eq!(first.fault_schedule(10, 0), first.fault_schedule(10, 0));
    assert_ne!(first.fault_schedule(10, 0), other.fault_schedule(10, 0));
}

#[test]
fn stalls_take_their_share_of_the_time() {
    let events = workload(&fault("kind = 'stalls', share = 0.05, median_ms = 100, sigma = 0.8"))
        .fault_schedule(500, 0);
    let sign = |change| if change == Change::Resume { 1.0 } else { -1.0 };
    let frozen_s: f64 =
        events.iter().map(|event| sign(event.change) * event.at.as_secs_f64()).sum();
    assert_near(frozen_s / 500.0 / 100.0, 0.05, 0.04);
}

#[test]
fn stalls_strike_what_they_target() {
    let stalled = |target: &str| {
        let keys = format!(
            "kind = 'stalls', target = '{target}', share = 0.05, median_ms = 100, sigma = 0.8"
        );
        workload(&fault(&keys)).fault_schedule(10, 3)
    };
    let times = |target, node| -> Vec<_> {
        stalled(target).iter().filter(|event| event.node == node).map(|event| event.at).collect()
    };
    assert_eq!(times("rack", Node::Server(1)), times("rack", Node::Server(6)));
    assert_ne!(times("rack", Node::Server(1)), times("rack", Node::Server(2)));
    assert_ne!(times("frontend", Node::Frontend(0)), times("frontend", Node::Frontend(1)));
    assert_eq!(times("frontend", Node::Server(0)), []);
    let changes = Vec::from_iter(stalled("model").iter().map(|event| event.change));
    assert!(changes.contains(&Change::StallModel) && !changes.contains(&Change::Pause));
}

#[test]
fn an_inference_takes_what_the_formula_says() {
    let ms = |keys: &str, jobs: &[Job], lanes_in_use| {
        let text = BASE.replace("sigma = 0.1", &format!("sigma = 0\n{}", keys.replace(", ", "\n")));
        let service = text.parse::<Workload>().unwrap().service;
        service.time(jobs, lanes_in_use, 1.0, &mut rand::rng()).as_secs_f64() * 1e3
    };
    let (query, quarter) = (Job::Query, Job::Parity { size: 0.25, measured_cost: 1.5 });
    for (time, expected) in [
        (ms("", &[query], 10), 32.0),
        (ms("", &[quarter], 1), 48.0),
        (ms("parity_cost = 1, fixed_share = 0.2", &[quarter], 1), 12.8),
        (ms("crowding = 0.5", &[query], 5), 32.0),
        (ms("crowding = 0.5", &[query], 10), 48.0),
        (ms("slow_share = 1, slow_factor = 2", &[query], 1), 64.0),
        (ms("batches = true, fixed_share = 0.5, crowding = 1", &[query; 10], 10), 32.0),
        (ms("batches = true, fixed_share = 0.5", &[quarter; 4], 4), 26.4),
    ] {
        assert_near(time, expected, 1e-6);
    }
}

#[test]
fn a_stall_of_the_model_puts_off_what_is_running() {
    let (ms, mut clock) = (Duration::from_millis, ModelClock::default());
    let early = clock.read(ms(0)) + ms(30);
    clock.set_stalled(true, ms(10));
    let during = clock.read(ms(50)) + ms(30);
    assert_eq!(clock.when(early), None);
    clock.set_stalled(false, ms(110));
    assert_eq!([clock.when(early), clock.when(during)], [Some(ms(130)), Some(ms(140))]);
}

#[test]
fn any_key_can_be_set() {
    let load = |changes: &[&str]| {
        let changes = Vec::from_iter(changes.iter().map(|change| change.to_string()));
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/kestrel.toml");
        Workload::load_with(path, &changes)
    };
    let changes = ["service.crowding=0.5", "faults[0].target=rack", "duration_s=20"];
    let workload: Workload = load(&changes).unwrap().1.parse().unwrap();
    assert_eq!((workload.service.crowding, workload.duration_s), (0.5, 20.0));
    assert_eq!(workload.faults[0].target, Some(tailcut_workload::Target::Rack));
    assert_eq!(workload.faults.len(), 2);
    for (change, named) in
        [("service.crowds=1", "crowds"), ("faults[9].at_s=1", "faults[9]"), ("seed", "KEY=VALUE")]
    {
        let error = load(&[change]).unwrap_err().to_string();
        assert!(error.contains(named), "`{named}` is not in: {error}");
    }
}

#[test]
fn overlapping_faults_nest() {
    let faults = [
        "kind = 'pause', at_s = 1, for_s = 3",
        "kind = 'pause', at_s = 2, for_s = 8",
        "kind = 'slow', at_s = 3, for_s = 9, factor = 2",
        "kind = 'kill', at_s = 5, for_s = 2, wipe = true",
        "kind = 'kill', at_s = 6, for_s = 2",
        "kind = 'cut', at_s = 6",
    ];
    let workload = workload(
        &faults.map(|keys| fault(&format!("{keys}, target = 'rack', count = 'all'"))).concat(),
    );
    let events =
        workload.fault_schedule(10, 0).into_iter().filter(|event| event.node == Node::Server(7));
    assert_eq!(
        events.map(|event| (event.at.as_secs() - 10, event.change)).collect::<Vec<_>>(),
        [
            (1, Change::Pause),
            (3, Change::Slow { factor: 2.0 }),
            (5, Change::Kill),
            (6, Change::Cut),
            (8, Change::Restart { wipe: true }),
            (8, Change::Slow { factor: 2.0 }),
            (8, Change::Pause),
            (10, Change::Resume),
            (12, Change::Slow { factor: 1.0 }),
        ]
    );
}

#[test]
fn a_server_that_vanishes_is_cut_off_before_it_dies() {
    let events = workload(&fault("kind = 'vanish', target = 'server', at_s = 1, for_s = 2"));
    assert_eq!(
        Vec::from_iter(events.fault_schedule(10, 0).iter().map(|event| event.change)),
        [
            Change::Cut,
            Change::Kill,
            Change::Replace,
            Change::Reconnect,
            Change::Restart { wipe: true }
        ]
    );
}

#[test]
fn a_missed_query_is_infinitely_slow() {
    let workload = workload("");
    let (ms, second) = (Duration::from_millis, Duration::from_secs);
    let (mut tally, mut other) = (Tally::new(&workload), Tally::new(&workload));
    tally.record((0, 0), second(9), ms(1), Ending::Broken, Cause::Socket);
    (0..995).for_each(|_| {
        tally.record((0, 0), second(10), ms(2), Ending::Exact { good: 1.0 }, Cause::Socket)
    });
    other.record((1, 0), second(11), ms(60), Ending::Reconstructed { good: 0.0 }, Cause::Socket);
    other.record((1, 0), second(11), ms(61), Ending::Exact { good: 1.0 }, Cause::Socket);
    other.record((1, 0), second(11), ms(61), Ending::Refused, Cause::NoRoom);
    other.record((1, 0), second(11), ms(1), Ending::Refused, Cause::NoRoom);
    other.record((1, 0), second(12), ms(1), Ending::Broken, Cause::Socket);
    tally.merge(&other);

    let spent = Spent { query_runs: 1000, query_ns: 32_000, parity_runs: 250, parity_ns: 2_000 };
    let mut summary = serde_json::to_value(tally.summary(spent, 10)).unwrap();
    assert_eq!(summary.as_object_mut().unwrap().remove("seconds").unwrap()[1]["offered"], 4);
    let expected = serde_json::json!({
        "offered": 1000, "exact": 995, "reconstructed": 1, "refused": 1, "late": 2, "broken": 1,
        "late_answers": 1,
        "violations": 0, "missed": 0.004, "good": 0.995, "worst_second_missed": 1.0,
        "worst_frontend_missed": 0.8, "p50_ms": 2.0, "p99_ms": 2.0, "p999_ms": null,
        "refusal_p50_ms": 1.0, "refusal_p99_ms": 1.0, "work": 1.25, "cost": 1.0625,
        "cross_zone": 0.0, "servers": 10, "rollouts_finished": 0, "rebuilt": 0.001,
        "missed_by": { "socket": 2, "no_room": 2 },
        "retries": 0, "first_try_missed": 0.004, "streams": {},
    });
    assert_eq!(summary, expected);
}
