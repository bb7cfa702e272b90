//! What each policy would miss on the fitted workload, in simulation.

use rayon::prelude::*;
use serde::Serialize;
use tailcut_core::frontend::Policy;
use tailcut_sim::Settings;
use tailcut_sim::plan::{Need, fewest_servers, on_servers};
use tailcut_workload::{Target, Workload};

/// From the simplest to adopt.
const POLICIES: [Policy; 5] =
    [Policy::Plain, Policy::Hedge, Policy::Resend, Policy::Auto, Policy::Replicate];
/// The fleets in the picture, as shares of today's.
const FLEETS: [f64; 5] = [0.75, 1.0, 1.25, 1.5, 2.0];

#[derive(Serialize)]
pub struct Forecast {
    #[serde(skip)]
    pub policy: Policy,
    /// On today's servers, if stalls stop only the inference server. This is the harder case, since
    /// a tailcut server beside it then goes on saying that it is alive.
    pub missed: f64,
    /// The same, if they stop the whole machine.
    pub missed_if_machines_stall: f64,
    pub need: Need,
    /// Servers, and the share missed on them.
    pub curve: Vec<(usize, f64)>,
}

pub fn forecast(workload: &Workload, settings: &Settings, target: f64) -> Vec<Forecast> {
    let today = workload.fleet.with_spares();
    let mut machines_stall = workload.clone();
    for fault in &mut machines_stall.faults {
        fault.target.take_if(|target| *target == Target::Model);
    }
    let mut fleets = FLEETS.map(|share| (today as f64 * share).round() as usize).to_vec();
    fleets.dedup();

    let forecast = |policy| {
        let settings = &Settings { policy, ..settings.clone() };
        let missed = |workload, servers| {
            let runs = on_servers(workload, settings, servers);
            runs.iter().map(|run| run.missed).sum::<f64>() / runs.len() as f64
        };
        let curve: Vec<_> =
            fleets.par_iter().map(|&servers| (servers, missed(workload, servers))).collect();
        Forecast {
            policy,
            missed: curve.iter().find(|point| point.0 == today).expect("a fleet is today's").1,
            missed_if_machines_stall: missed(&machines_stall, today),
            need: fewest_servers(workload, settings, target),
            curve,
        }
    };
    POLICIES.into_par_iter().map(forecast).collect()
}
