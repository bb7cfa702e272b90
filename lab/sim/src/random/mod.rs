//! `tailcut sim-random`: `auto` against the simpler policies, on workloads that nobody tuned it for.

mod draw;

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::ensure;
use rayon::prelude::*;
use serde::Serialize;
use tailcut_core::frontend::Policy;
use tailcut_workload::Workload;

use crate::command::Assumptions;
use crate::{Settings, simulate};

const RIVALS: [Policy; 4] = [Policy::Plain, Policy::Hedge, Policy::Resend, Policy::Coded];
/// To lose is to miss more than this many times the share that another does, plus `MARGIN`.
const TIMES: f64 = 1.5;
const MARGIN: f64 = 0.0001;

#[derive(clap::Args)]
pub struct Args {
    /// How many workloads to draw.
    #[arg(long, value_name = "N", default_value_t = 120)]
    count: u64,
    /// The first workload's seed. The others follow it [default: a fresh one].
    #[arg(long)]
    seed: Option<u64>,
    /// Play only these seeds, such as an earlier run's losses.
    #[arg(long, value_name = "SEEDS", value_delimiter = ',', conflicts_with_all = ["count", "seed"])]
    only: Vec<u64>,
    /// Print this seed's workload as TOML, for `sim` or `bench`, and play nothing.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["count", "seed", "only", "json"])]
    show: Option<u64>,
    /// About how many queries each run has. At the default, 0.01% is 30 of them.
    #[arg(long, value_name = "N", default_value_t = 300_000, value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    queries: u64,
    /// Replaces a key in every workload, as in `service.batches=false`.
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    #[command(flatten)]
    assumptions: Assumptions,
    /// Print one JSON object with every workload's figures.
    // Gives output that a program can parse. Off, as people read the usual form more easily: use it
    // in scripts. Nothing was measured, and it has no journal entry.
    #[arg(long)]
    json: bool,
}

/// How the policies fared on one workload.
#[derive(Serialize)]
struct Contest {
    seed: u64,
    description: String,
    offered: u64,
    missed: BTreeMap<&'static str, f64>,
    best_rival: &'static str,
    lost: bool,
    /// The best rival lost to `auto`, by the same rule.
    won: bool,
    violations: u64,
}

fn loses(missed: f64, other: f64) -> bool {
    missed > TIMES * other + MARGIN
}

impl Args {
    fn workload(&self, seed: u64) -> anyhow::Result<(Workload, draw::Drawn)> {
        let drawn = draw::draw(seed, self.queries);
        let (workload, toml) = Workload::parse_with(drawn.toml, &self.set)?;
        Ok((workload, draw::Drawn { toml, ..drawn }))
    }

    fn seeds(&self) -> Vec<u64> {
        if !self.only.is_empty() {
            return self.only.clone();
        }
        let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let first = self.seed.unwrap_or(clock.as_secs() % 1_000_000 * 1000);
        eprintln!("drawing {} workloads from `--seed {first}`", self.count);
        (0..self.count).map(|index| first.wrapping_add(index)).collect()
    }

    fn play(&self, seed: u64, settings: &Settings) -> anyhow::Result<Contest> {
        let (workload, drawn) = self.workload(seed)?;
        let run = |policy: Policy| {
            (policy.name(), simulate(&workload, &Settings { policy, ..settings.clone() }).summary)
        };
        let runs: Vec<_> = RIVALS.into_par_iter().chain([Policy::Auto]).map(run).collect();
        let ((_, auto), rivals) = runs.split_last().expect("auto ran");
        let best = rivals.iter().min_by(|a, b| a.1.missed.total_cmp(&b.1.missed));
        let (best_rival, best) = best.expect("there are rivals");
        Ok(Contest {
            seed,
            description: drawn.description,
            offered: auto.counts.offered,
            missed: runs.iter().map(|(policy, summary)| (*policy, summary.missed)).collect(),
            best_rival,
            lost: loses(auto.missed, best.missed),
            won: loses(best.missed, auto.missed),
            violations: runs.iter().map(|(_, summary)| summary.violations).sum(),
        })
    }
}

impl Contest {
    fn line(&self) -> String {
        let Self { seed, best_rival, description, .. } = self;
        let [auto, rival] = [Policy::Auto.name(), best_rival].map(|name| self.missed[name] * 100.0);
        format!("seed {seed}: auto {auto:.4}%, {best_rival} {rival:.4}%: {description}")
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if let Some(seed) = args.show {
        print!("{}", args.workload(seed)?.1.toml);
        return Ok(());
    }
    let settings = args.assumptions.settings(Policy::Auto)?;
    let play = |seed| {
        let contest = args.play(seed, &settings)?;
        // As they come, since a whole run takes minutes.
        if !args.json && (contest.lost || !args.only.is_empty()) {
            println!("{} {}", if contest.lost { "lost" } else { "held" }, contest.line());
        }
        Ok(contest)
    };
    let contests = args
        .seeds()
        .into_par_iter()
        .with_max_len(1)
        .map(play)
        .collect::<anyhow::Result<Vec<_>>>()?;

    let seeds = |which: fn(&Contest) -> bool| -> Vec<u64> {
        contests.iter().filter(|contest| which(contest)).map(|contest| contest.seed).collect()
    };
    let (lost, won) = (seeds(|contest| contest.lost), seeds(|contest| contest.won));
    if args.json {
        println!("{}", serde_json::json!({ "lost": lost, "won": won, "workloads": contests }));
    } else {
        println!(
            "`auto` lost {} of {} and won {} (simulated). To lose is to miss over {TIMES} times as much, plus {}%.",
            lost.len(),
            contests.len(),
            won.len(),
            MARGIN * 100.0
        );
        if !lost.is_empty() {
            let lost = Vec::from_iter(lost.iter().map(u64::to_string)).join(",");
            println!(
                "Play the losses again with `--only {lost}`, or print one with `--show SEED`."
            );
        }
    }
    let broken = seeds(|contest| contest.violations > 0);
    ensure!(
        broken.is_empty(),
        "promises were broken with the seeds {broken:?}\nhint: give `sim` what `--show SEED` prints"
    );
    Ok(())
}
