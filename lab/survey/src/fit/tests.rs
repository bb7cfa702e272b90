//! Plays known workloads on servers behind a round-robin balancer, and fits them again.

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use tailcut_workload::{Job, Node, Workload};

use super::*;

const WORKLOAD: &str = "duration_s = 400\nwarmup_s = 0\ndeadline_ms = 60
fleet = { servers = 8, spare = 0.0, frontends = 1, racks = 1 }
service = { lanes = 4, median_ms = 20, sigma = 0.1 }
traffic = { qps = [[0, 800]] }
faults = [{ kind = 'stalls', share = 0.02, median_ms = 200, sigma = 0.5 }]";

/// Clients give up after `patience_s`.
fn fit(changes: &[&str], patience_s: f64) -> Fit {
    let changes = Vec::from_iter(changes.iter().map(|change| change.to_string()));
    let (workload, _) = Workload::parse_with(WORKLOAD.into(), &changes).unwrap();
    let (service, rng) = (&workload.service, &mut Pcg64Mcg::seed_from_u64(1));
    let faults = workload.fault_schedule(8, 0);
    let arrivals = Vec::from_iter(workload.arrivals(0, 1).map(|arrival| arrival.due.as_secs_f64()));
    let play = |server| {
        let changes = faults.iter().filter(|event| event.node == Node::Server(server));
        let stalls = Vec::from_iter(changes.map(|event| event.at.as_secs_f64()));
        let mut free_at = vec![0.0; service.lanes.into()];
        let serve = |&start: &f64| {
            free_at.sort_by(f64::total_cmp);
            let begun = start.max(free_at[0]);
            let in_use = 1 + free_at.iter().filter(|&&at| at > begun).count();
            let mut end = begun + service.time(&[Job::Query], in_use, 1.0, rng).as_secs_f64();
            for stall in stalls.chunks(2).filter(|stall| stall[1] > begun) {
                end += if stall[0] < end { stall[1] - stall[0].max(begun) } else { 0.0 };
            }
            free_at[0] = end;
            Request { start, end: end.min(start + patience_s), answered: end < start + patience_s }
        };
        arrivals.iter().skip(server).step_by(8).map(serve).collect()
    };
    let fit = Fit::new(&Log::new((0..8).map(play).collect()), service.lanes).unwrap();
    fit.workload(60.0, 300_000).parse::<Workload>().unwrap();
    fit
}

#[track_caller]
fn assert_near(value: f64, expected: f64, share: f64) {
    assert!((value - expected).abs() <= expected * share, "{value} is not near {expected}");
}

#[test]
fn it_finds_the_inference_time_and_the_stalls_behind_the_queues() {
    for changes in
        [&[][..], &["service.lanes=1", "traffic.qps=[[0,280]]"], &["traffic.qps=[[0,80]]"]]
    {
        let Fit { inference, own_stalls, shared_stalls, burst, .. } = fit(changes, f64::MAX);
        assert_near(inference.median_s, 0.02, 0.02);
        assert_near(inference.sigma, 0.1, 0.1);
        assert!(inference.crowding < 0.03 && inference.slow_share < 0.005 && burst < 1.1);
        let stalls = own_stalls.unwrap();
        assert_near(stalls.share, 0.02, 0.25);
        assert_near(stalls.median_s, 0.2, 0.2);
        assert!(shared_stalls.is_none());
    }
}

#[test]
fn clients_that_give_up_hide_no_stall() {
    let stalls = fit(&[], 0.06).own_stalls.unwrap();
    assert!((0.016..0.04).contains(&stalls.share), "{}", stalls.share);
}

#[test]
fn it_finds_crowding_two_speeds_albums_and_a_rising_rate() {
    let service = ["service.crowding=0.4", "service.slow_share=0.03", "service.slow_factor=2"];
    let traffic = ["traffic.burst=3", "traffic.qps=[[0,200],[400,800]]", "faults=[]"];
    let fit = fit(&[service, traffic].concat(), f64::MAX);
    assert_near(fit.inference.median_s, 0.02, 0.03);
    assert_near(fit.inference.crowding, 0.4, 0.1);
    assert_near(fit.inference.slow_share, 0.03, 0.15);
    assert_near(fit.inference.slow_factor, 2.0, 0.05);
    assert_near(fit.burst, 3.0, 0.1);
    assert_near(fit.peak_qps() / fit.rates[0], 3.7, 0.15);
    // Now and then two lanes are slow at once by chance.
    assert!(fit.own_stalls.is_none_or(|stalls| stalls.share < 0.0005));
}

#[test]
fn stalls_of_all_servers_at_once_are_told_apart() {
    let fit = fit(&["faults[0].target=rack"], f64::MAX);
    assert_near(fit.shared_stalls.unwrap().share, 0.02, 0.4);
    assert!(fit.own_stalls.is_none_or(|stalls| stalls.share < 0.001));
}

#[test]
fn a_cold_start_is_not_taken_for_a_habit() {
    let cold = "faults=[{ kind = 'pause', target = 'rack', at_s = 0, for_s = 0.3 }]";
    let fit = fit(&[cold], f64::MAX);
    assert!(fit.shared_stalls.is_none() && fit.own_stalls.is_none());
    assert_eq!(fit.one_offs, 1);
}

#[test]
fn most_short_stalls_are_told_from_slow_inferences() {
    let fit = fit(&["faults[0].median_ms=25", "faults[0].sigma=0.1"], f64::MAX);
    assert!((0.01..0.02).contains(&fit.own_stalls.unwrap().share));
    assert!(fit.inference.slow_share < 0.015, "{}", fit.inference.slow_share);
}

#[test]
fn a_server_that_takes_anothers_place_is_not_one_more() {
    // Six servers answer in turns, and each stalls for a second in every hundred.
    let fit = |generation: fn(usize, f64) -> usize| {
        let mut servers = vec![Vec::new(); 18];
        for number in 0..60_000 {
            let (server, start) = (number % 6, number as f64 / 100.0);
            let stalled_s = (1.0 - (start + 10.0 * server as f64 + 5.0) % 100.0).max(0.0);
            let request = Request { start, end: start + stalled_s + 0.02, answered: true };
            servers[server + 6 * generation(server, start)].push(request);
        }
        servers.retain(|it| !it.is_empty());
        Fit::new(&Log::new(servers), 4).unwrap()
    };
    let steady = fit(|_, _| 0).own_stalls.unwrap().share;
    let in_turns = |server, at| usize::from(at > 100.0 + 60.0 * server as f64);
    let and_back = |_, at| usize::from((200.0..400.0).contains(&at));
    for generation in [in_turns, and_back, |_, at| (at / 200.0) as usize] {
        let Fit { servers, own_stalls, .. } = fit(generation);
        assert_eq!(servers, 6);
        assert_near(own_stalls.unwrap().share, steady, 0.05);
    }
}

#[test]
fn a_fleet_that_grows_for_its_peak_has_the_servers_of_that_peak() {
    let serve = |seconds: Range<usize>| {
        let starts = (20 * seconds.start..20 * seconds.end).map(|it| it as f64 / 20.0);
        Vec::from_iter(starts.map(|start| Request { start, end: start + 0.02, answered: true }))
    };
    let servers = (0..12).map(|server| serve(if server < 4 { 0..600 } else { 240..360 }));
    assert_eq!(Fit::new(&Log::new(servers.collect()), 4).unwrap().servers, 12);
}
