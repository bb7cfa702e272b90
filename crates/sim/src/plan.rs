//! `tailcut plan`: the fewest spare servers with which each policy meets a workload's deadline.

use anyhow::ensure;
use rayon::prelude::*;
use serde::Serialize;
use tailcut_core::frontend::Policy;
use tailcut_workload::Workload;

use crate::command::Scenario;
use crate::{Settings, simulate};

/// A fleet must meet the target on this many seeds in a row.
const SEEDS: u64 = 3;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scenario: Scenario,
    /// The share of queries that may miss the deadline.
    #[arg(long, value_name = "SHARE", default_value_t = 0.001)]
    missed: f64,
    /// The policies to compare [default: all].
    #[arg(long, value_delimiter = ',')]
    policy: Vec<Policy>,
    /// Print one JSON object instead of a table.
    #[arg(long)]
    json: bool,
}

/// What one policy needs. If nothing up to twice `servers` will do, this is its showing there.
#[derive(Debug, Serialize)]
pub struct Need {
    pub policy: &'static str,
    pub meets_target: bool,
    pub spare_servers: usize,
    /// The worst of the seeds, as is `good`.
    pub missed: f64,
    pub good: f64,
}

/// Bisects on the number of spares, taking it that more never hurt.
pub fn fewest_spares(workload: &Workload, settings: &Settings, target: f64) -> Need {
    let try_with = |spare_servers: usize| {
        let run = |seed| {
            let mut workload = workload.clone();
            workload.fleet.spare = spare_servers as f64 / workload.fleet.servers as f64;
            workload.seed = workload.seed.wrapping_add(seed);
            let summary = simulate(&workload, settings).summary;
            (summary.missed, summary.good)
        };
        let worst = |a: (f64, f64), b: (f64, f64)| (a.0.max(b.0), a.1.min(b.1));
        let (missed, good) = (0..SEEDS).into_par_iter().map(run).reduce(|| (0.0, 1.0), worst);
        let policy = settings.policy.name();
        Need { policy, meets_target: missed <= target, spare_servers, missed, good }
    };

    let servers = workload.fleet.servers;
    let mut best = try_with(servers);
    let mut fewest_possible = workload.fleet.grown_by(settings.policy.spare(0.0)) - servers;
    while best.meets_target && fewest_possible < best.spare_servers {
        let trial = try_with(fewest_possible.midpoint(best.spare_servers));
        if trial.meets_target {
            best = trial;
        } else {
            fewest_possible = trial.spare_servers + 1;
        }
    }
    best
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure!((0.0..1.0).contains(&args.missed), "`--missed` is a share: 0.001 means 0.1%");
    let (workload, settings) = args.scenario.load(Policy::default())?;
    let policies = if args.policy.is_empty() { Policy::ALL.to_vec() } else { args.policy };
    let plan = |policy| {
        let need = fewest_spares(&workload, &Settings { policy, ..settings.clone() }, args.missed);
        eprintln!("simulated `{policy}`");
        need
    };
    let needs: Vec<Need> = policies.into_par_iter().map(plan).collect();

    if args.json {
        println!("{}", serde_json::json!({ "target_missed": args.missed, "policies": needs }));
        return Ok(());
    }
    println!(
        "Spares to add to {} servers to miss at most {}% at {} ms (simulated, worst of {SEEDS} seeds)\n",
        workload.fleet.servers,
        (args.missed * 100.0) as f32,
        workload.deadline_ms
    );
    println!("{:<10}{:>16}{:>11}{:>11}", "policy", "spare servers", "missed", "good");
    for Need { policy, meets_target, spare_servers, missed, good } in needs {
        let spares = format!("{}{spare_servers}", if meets_target { "" } else { "more than " });
        println!("{policy:<10}{spares:>16}{:>10.4}%{:>10.4}%", missed * 100.0, good * 100.0);
    }
    Ok(())
}
