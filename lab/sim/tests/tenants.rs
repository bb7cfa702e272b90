//! Tenants with no shares, on five one-core servers that can answer 276 queries a second.

use clap::Parser;
use rayon::prelude::*;
use tailcut_core::frontend::{Policy, Priority};
use tailcut_sim::command::Assumptions;
use tailcut_sim::{Sender, Settings, simulate};
use tailcut_workload::Summary;

const FULL_RATE: f64 = 276.0;
const SECONDS: f64 = 20.0;
/// Each mix is played with new seeds until its first tenant has sent about so many queries, from 6 to 24 of them.
const QUERIES: f64 = 5500.0;

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    assumptions: Assumptions,
}

#[derive(Clone, Copy, Debug)]
struct Tenant {
    /// Of the servers' time.
    share: f64,
    deadline_ms: u32,
    starts_s: f64,
    sender: Sender,
}

fn tenant(share: f64, deadline_ms: u32) -> Tenant {
    Tenant { share, deadline_ms, starts_s: 0.0, sender: Sender::default() }
}

impl Tenant {
    fn with_priority(self, priority: Priority) -> Self {
        Self { sender: Sender { priority, ..self.sender }, ..self }
    }

    fn at_frontend(self, index: usize) -> Self {
        Self { sender: Sender { frontend: Some(index), ..self.sender }, ..self }
    }

    fn slower(self, times: f64) -> Self {
        Self { sender: Sender { own_model: Some(times), ..self.sender }, ..self }
    }
}

fn play(tenants: &[Tenant], policy: Policy, seed: u64) -> Summary {
    let mut text = format!(
        "seed = {seed}\nduration_s = {SECONDS}\nwarmup_s = 2\ndeadline_ms = 60
        fleet = {{ servers = 5, spare = 0.0, frontends = 2, racks = 5 }}
        service = {{ lanes = 1, median_ms = 18, sigma = 0.1 }}
        [traffic]\nqps = [[0, {FULL_RATE}]]"
    );
    for (name, Tenant { share, deadline_ms, starts_s, sender }) in tenants.iter().enumerate() {
        let share = share / sender.own_model.unwrap_or(1.0);
        text += &format!(
            "\n[[traffic.streams]]\nname = '{name}'\ntenant = '{name}'
            share = {share}\ndeadline_ms = {deadline_ms}"
        );
        if *starts_s > 0.0 {
            let full_at = starts_s + 0.001;
            text += &format!("\nqps = [[0, 0], [{starts_s}, 0], [{full_at}, {FULL_RATE}]]");
        }
    }
    let settings = Flags::parse_from(["sim"]).assumptions.settings(policy).unwrap();
    let senders = tenants.iter().map(|it| it.sender).collect();
    let settings = Settings { on_cores: true, senders, ..settings };
    let summary = simulate(&text.parse().unwrap(), &settings).summary;
    assert_eq!(summary.violations, 0);
    summary
}

fn play_each_seed(tenants: &[Tenant], policy: Policy) -> Vec<Summary> {
    let each = tenants[0].share / tenants[0].sender.own_model.unwrap_or(1.0) * FULL_RATE * SECONDS;
    let seeds = ((QUERIES / each) as u64).clamp(6, 24);
    (0..seeds).into_par_iter().map(|seed| play(tenants, policy, seed)).collect()
}

/// By each tenant's exact answers, as a share of the servers' time.
fn lanes_used(tenants: &[Tenant], summary: &Summary) -> Vec<f64> {
    let used = |(name, it): (usize, &Tenant)| {
        let exact = summary.streams[&name.to_string()].counts.exact;
        exact as f64 * it.sender.own_model.unwrap_or(1.0) / SECONDS / FULL_RATE
    };
    tenants.iter().enumerate().map(used).collect()
}

/// The first tenant misses at most 0.1% over all seeds, and so much of the servers' time is used in each.
fn assert_spared(cases: &[&[Tenant]], least_used: f64) {
    let mut failures = Vec::new();
    for (case, tenants) in cases.iter().enumerate() {
        for policy in [Policy::Resend, Policy::Auto] {
            let runs = play_each_seed(tenants, policy);
            let missed =
                runs.iter().map(|it| it.streams["0"].missed).sum::<f64>() / runs.len() as f64;
            let used = runs.iter().map(|it| lanes_used(tenants, it).iter().sum::<f64>());
            let used = used.fold(f64::MAX, f64::min);
            let line = format!("case {case}, {policy}: missed {missed:.5}, used {used:.3}");
            println!("{line}");
            failures.extend((missed > 0.001 || used <= least_used).then_some(line));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

const SMALL: f64 = 0.167;

#[test]
fn a_small_tenant_beside_a_flood_is_answered_and_the_servers_stay_busy() {
    assert_spared(
        &[
            &[tenant(SMALL, 60), tenant(1.33, 60)],
            &[tenant(SMALL, 60), tenant(5.0, 2000)],
            &[tenant(SMALL, 2000), tenant(5.0, 60)],
            &[tenant(SMALL, 60), tenant(5.0, 60)],
            &[tenant(SMALL, 60), tenant(2.0, 200)],
            &[tenant(SMALL, 200), tenant(2.0, 60)],
            &[tenant(SMALL, 20_000), tenant(3.0, 8000)],
        ],
        0.93,
    );
}

#[test]
fn the_bounds_hold_in_a_single_run_too() {
    for (small_ms, flood) in
        [(60, tenant(1.33, 60)), (60, tenant(5.0, 2000)), (2000, tenant(5.0, 60))]
    {
        let missed = play(&[tenant(SMALL, small_ms), flood], Policy::Resend, 1).streams["0"].missed;
        assert!(missed <= 0.001, "beside {flood:?}: missed {missed}");
    }
    for tenants in [&[tenant(0.075, 60); 10][..], &[tenant(0.7, 60), tenant(0.25, 10_000)]] {
        let missed = play(tenants, Policy::Resend, 1).missed;
        assert!(missed < 0.002, "{} tenants: missed {missed}", tenants.len());
    }
}

#[test]
fn a_floods_priority_does_not_shut_a_small_tenant_out() {
    let (low, background) = (Priority::of_triton(9), Priority::BACKGROUND);
    assert_spared(
        &[
            &[tenant(SMALL, 60).with_priority(low), tenant(2.0, 60)],
            &[tenant(SMALL, 2000).with_priority(low), tenant(2.0, 2000)],
        ],
        0.93,
    );
    let both = [tenant(SMALL, 4000), tenant(2.0, 2000)].map(|it| it.with_priority(background));
    assert_spared(&[&both], 0.8);
}

#[test]
fn a_flood_at_another_frontend_does_not_shut_a_small_tenant_out() {
    let small = |deadline_ms| tenant(SMALL, deadline_ms).at_frontend(0);
    let flood = tenant(3.0, 60).at_frontend(1);
    assert_spared(
        &[
            &[small(60), flood],
            &[small(2000), flood],
            &[small(60).with_priority(Priority::of_triton(9)), flood],
        ],
        0.9,
    );
}

#[test]
fn the_length_of_a_floods_jobs_does_not_shut_a_small_tenant_out() {
    let small = tenant(0.05, 60);
    assert_spared(
        &[
            &[small, tenant(2.0, 700).slower(20.0)],
            &[small, tenant(2.0, 5000).slower(20.0)],
            &[small, tenant(2.0, 150).slower(4.0)],
            &[small.at_frontend(0), tenant(2.0, 700).slower(20.0).at_frontend(1)],
            &[tenant(0.1, 2000).slower(10.0), tenant(2.0, 60)],
        ],
        0.5,
    );
}

#[test]
fn a_small_tenant_is_answered_beside_several_floods_and_as_one_begins() {
    assert_spared(
        &[
            &[tenant(0.08, 60), tenant(2.0, 60), tenant(5.0, 2000)],
            &[tenant(0.08, 60), tenant(1.0, 60), tenant(2.0, 60), tenant(3.0, 100)],
            &[tenant(SMALL, 60), Tenant { starts_s: 3.0, ..tenant(1.5, 60) }],
            &[tenant(SMALL, 60), Tenant { starts_s: 3.0, ..tenant(5.0, 60) }],
        ],
        0.8,
    );
}

#[test]
fn a_small_tenant_is_answered_beside_six_floods_on_five_lanes() {
    assert_spared(&[&[&[tenant(0.04, 60)][..], &[tenant(0.5, 60); 6]].concat()], 0.93);
}

#[test]
fn two_floods_get_about_equal_time() {
    for other in [tenant(3.0, 60), tenant(3.0, 2000)] {
        let tenants = [tenant(0.9, 60), other];
        for summary in play_each_seed(&tenants, Policy::Resend) {
            let used = lanes_used(&tenants, &summary);
            assert!(used.iter().all(|&it| it > 0.42), "{used:?}");
        }
    }
}

#[test]
fn with_room_for_all_neither_equal_tenants_nor_a_patient_one_cost_the_others() {
    for tenants in [
        &[tenant(0.075, 60); 10][..],
        &[tenant(0.7, 60), tenant(0.25, 10_000)],
        &[tenant(0.65, 60), tenant(0.1, 60)],
    ] {
        let runs = play_each_seed(tenants, Policy::Resend);
        let missed = runs.iter().map(|it| it.missed).sum::<f64>() / runs.len() as f64;
        assert!(missed < 0.002, "{} tenants: missed {missed}", tenants.len());
    }
}
