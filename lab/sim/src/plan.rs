//! `tailcut plan`: the fewest servers on which each policy meets a workload's deadline.

use anyhow::ensure;
use rayon::prelude::*;
use serde::Serialize;
use serde_json::json;
use tailcut_core::frontend::Policy;
use tailcut_workload::{Summary, Workload};

use crate::command::Scenario;
use crate::{Settings, simulate};

/// A fleet must meet the target on this many seeds in a row.
const SEEDS: u64 = 3;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub scenario: Scenario,
    /// The share of queries that may miss the deadline.
    #[arg(long, value_name = "SHARE", default_value_t = 0.001, value_parser = missed_share)]
    pub missed: f64,
    /// The policies to compare [default: all].
    #[arg(long, value_delimiter = ',')]
    policy: Vec<Policy>,
    /// The model's time in int8 over its time now, or 1 if it is in int8 already [default: what
    /// `tailcut train` measured for the `--bundle`, or else 0.5].
    #[arg(long, value_name = "SHARE")]
    int8_time: Option<f64>,
    /// Print one JSON object instead of a table.
    // Gives output that a program can parse. Off, as people read the usual form more easily: use it
    // in scripts. Nothing was measured, and it has no journal entry.
    #[arg(long)]
    pub json: bool,
}

fn missed_share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.0..1.0).contains(it)).ok_or("it is a share: 0.001 means 0.1%")
}

/// What one policy needs. If twice the workload's `servers` will not do, this is its showing there.
#[derive(Debug, Serialize)]
pub struct Need {
    pub policy: &'static str,
    pub meets_target: bool,
    /// All that run, whether or not the workload calls them spare.
    pub servers: usize,
    /// The worst of the seeds, as are `good` and `cost`.
    pub missed: f64,
    pub good: f64,
    pub cost: f64,
}

/// How the workload's own fleet fares under `auto` once one of its zones is lost.
#[derive(Serialize)]
struct ZoneLoss {
    survives: bool,
    servers: usize,
    missed: f64,
    /// The smallest fleet that would survive.
    need: Need,
}

impl ZoneLoss {
    fn new(workload: &Workload, settings: &Settings, target: f64) -> Self {
        let (workload, servers) = (workload.losing_a_zone(), workload.fleet.with_spares());
        let runs = on_servers(&workload, settings, servers);
        let missed = runs.iter().map(|run| run.missed).fold(0.0, f64::max);
        let need = fewest_servers(&workload, settings, target);
        Self { survives: missed <= target, servers, missed, need }
    }

    fn advice(&self) -> String {
        let Self { survives, servers, missed, need } = self;
        format!(
            "Your {servers} servers {} the loss of a zone: `auto` then misses {:.4}%. That takes {}{} servers in all.",
            if *survives { "survive" } else { "do not survive" },
            missed * 100.0,
            if need.meets_target { "" } else { "more than " },
            need.servers
        )
    }
}

/// The same traffic and faults on a fleet of `servers` in all. Those beyond the workload's own are
/// spares. `replicate` has half as many and their twins.
fn resized(workload: &Workload, policy: Policy, servers: usize) -> Workload {
    let mut workload = workload.clone();
    let fleet = &mut workload.fleet;
    fleet.servers = match policy {
        Policy::Replicate => servers.div_ceil(2),
        _ => fleet.servers.min(servers),
    };
    fleet.spare = (servers - fleet.servers) as f64 / fleet.servers as f64;
    fleet.racks = fleet.racks.min(servers);
    workload
}

/// A run on a fleet of `servers` in all, for each of the seeds.
pub fn on_servers(workload: &Workload, settings: &Settings, servers: usize) -> Vec<Summary> {
    let run = |seed| {
        let mut workload = resized(workload, settings.policy, servers);
        workload.seed = workload.seed.wrapping_add(seed);
        simulate(&workload, settings).summary
    };
    (0..SEEDS).into_par_iter().map(run).collect()
}

impl Need {
    pub(crate) fn on(
        servers: usize,
        workload: &Workload,
        settings: &Settings,
        target: f64,
    ) -> Self {
        let runs = on_servers(workload, settings, servers);
        let missed = runs.iter().map(|run| run.missed).fold(0.0, f64::max);
        Self {
            policy: settings.policy.name(),
            meets_target: missed <= target,
            servers: runs[0].servers,
            missed,
            good: runs.iter().map(|run| run.good).fold(1.0, f64::min),
            cost: runs.iter().map(|run| run.cost).fold(0.0, f64::max),
        }
    }
}

/// Up to twice the workload's own.
pub fn fewest_servers(workload: &Workload, settings: &Settings, target: f64) -> Need {
    bisect(0, 2 * workload.fleet.servers, |servers| Need::on(servers, workload, settings, target))
}

/// It takes it that more servers never hurt. One unlucky run of the largest fleet must not end the
/// search, so if that misses the target, two smaller ones are tried.
pub(crate) fn bisect(mut too_few: usize, mut enough: usize, on: impl Fn(usize) -> Need) -> Need {
    let mut best = on(enough);
    let middle = too_few.midpoint(enough);
    for servers in [middle.midpoint(enough), middle] {
        if !best.meets_target
            && (too_few + 1..enough).contains(&servers)
            && let trial @ Need { meets_target: true, .. } = on(servers)
        {
            (best, enough) = (trial, servers);
        }
    }
    while best.meets_target && too_few + 1 < enough {
        let servers = too_few.midpoint(enough);
        match on(servers) {
            trial if trial.meets_target => (best, enough) = (trial, servers),
            _ => too_few = servers,
        }
    }
    best
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let int8_time = args.int8_time.map_or_else(|| args.scenario.int8_time(), Ok)?;
    ensure!(int8_time > 0.0, "`--int8-time` is a share: 0.5 means half of the time");
    let (workload, settings) = args.scenario.load(Policy::default())?;
    let can_run =
        |it: &Policy| !(settings.sizes.is_empty() && matches!(it, Policy::Coded | Policy::Parm));
    ensure!(
        args.policy.iter().all(can_run),
        "`coded` and `parm` need a parity model, and the bundle has none\n\
         hint: leave out `--policy`"
    );
    let mut policies = args.policy;
    if policies.is_empty() {
        policies.extend(Policy::ALL.into_iter().filter(can_run));
    }
    let plan = |policy| {
        let need = fewest_servers(&workload, &Settings { policy, ..settings.clone() }, args.missed);
        eprintln!("simulated `{policy}`");
        need
    };
    let needs: Vec<Need> = policies.into_par_iter().map(plan).collect();
    let zone_loss =
        (workload.fleet.zones > 1).then(|| ZoneLoss::new(&workload, &settings, args.missed));
    let int8_hedge = (int8_time < 1.0).then(|| {
        let mut quicker = workload.clone();
        quicker.service.median_ms *= int8_time;
        fewest_servers(&quicker, &Settings { policy: Policy::Hedge, ..settings }, args.missed)
    });

    if args.json {
        let plan = json!({
            "target_missed": args.missed,
            "policies": needs,
            "int8_hedge": int8_hedge,
            "zone_loss": zone_loss,
        });
        println!("{plan}");
        return Ok(());
    }
    println!(
        "The fewest servers that miss at most {}% at {} ms (simulated, worst of {SEEDS} seeds)\n",
        (args.missed * 100.0) as f32,
        workload.deadline_ms
    );
    println!("{:<10}{:>16}{:>11}{:>11}{:>7}", "policy", "servers", "missed", "good", "cost");
    for Need { policy, meets_target, servers, missed, good, cost } in &needs {
        let servers = format!("{}{servers}", if *meets_target { "" } else { "more than " });
        println!(
            "{policy:<10}{servers:>16}{:>10.4}%{:>10.4}%{cost:>7.2}",
            missed * 100.0,
            good * 100.0
        );
    }
    if let Some(loss) = zone_loss {
        println!("\n{}", loss.advice());
    }
    if let Some(hedge) = int8_hedge {
        println!("\n{}", advice(&hedge, &needs, int8_time));
    }
    Ok(())
}

/// Whether a quicker model with plain hedging would do as well as anything in the table.
fn advice(hedge: &Need, others: &[Need], int8_time: f64) -> String {
    let (servers, premise) =
        (hedge.servers, format!("If int8 takes {int8_time} of the model's time"));
    if !hedge.meets_target {
        format!("{premise}, plain hedging still needs more than {servers} servers.")
    } else if others.iter().any(|need| need.meets_target && need.servers < servers) {
        format!("{premise}, plain hedging needs {servers} servers, which is not the fewest here.")
    } else {
        format!(
            "{premise}, plain hedging needs only {servers} servers. That is all you need, with no \
             parity model,\nif int8 is accurate enough: `tailcut tune` measures both."
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_unlucky_run_of_the_largest_fleet_does_not_end_the_search() {
        let search = |meets: fn(usize) -> bool| {
            let need = bisect(0, 24, |servers| {
                let (policy, meets_target) = ("auto", meets(servers));
                Need { policy, meets_target, servers, missed: 0.0, good: 1.0, cost: 1.0 }
            });
            (need.meets_target, need.servers)
        };
        assert_eq!(search(|it| (11..24).contains(&it)), (true, 11));
        assert_eq!(search(|_| false), (false, 24));
    }
}
