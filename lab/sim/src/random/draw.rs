//! A workload from a seed, drawn over every key of the format.

use std::fmt::Write;
use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// However quickly a fleet gets through its queries, it needs time to meet some stalls.
const SHORTEST_S: f64 = 5.0;
/// The warm-up lasts until a frontend has seen this many queries, and at least 2 s.
const WARMUP_QUERIES: f64 = 1000.0;

pub struct Drawn {
    /// What sets it apart, in one line.
    pub description: String,
    pub toml: String,
}

/// A workload that offers about `queries` in its measured time, or more if that would be too short.
pub fn draw(seed: u64, queries: u64) -> Drawn {
    let mut draw =
        Draw { rng: Pcg64Mcg::seed_from_u64(seed), tables: String::new(), notes: Vec::new() };
    let deadline_ms = draw.scale(25.0..250.0).round();
    let (servers, frontends) = draw.fleet();
    let load = draw.between(0.2..0.8);
    let peak_qps = (load * servers * draw.service(deadline_ms, load)).round();
    // It takes nothing from the generator, so that a seed's other draws do not depend on it.
    if seed.is_multiple_of(5) {
        let serial_share = f64::from(1 + (seed / 5 % 8) as u8) / 32.0;
        draw.tables += &format!("serial_share = {serial_share}\n");
        draw.notes.push(format!("serial_share {serial_share}"));
    }
    let duration_s = (queries as f64 / peak_qps).max(SHORTEST_S).ceil();
    let warmup_s = (WARMUP_QUERIES * frontends / peak_qps).max(2.0).ceil();
    draw.traffic(peak_qps, duration_s);
    draw.stalls();
    for _ in 0..draw.pick(&[0, 0, 1, 1, 2]) {
        draw.event(duration_s);
    }
    if draw.chance(0.15) {
        let at_s = draw.between(0.0..duration_s / 2.0);
        draw.table("[[rollouts]]", &format!("at_s = {at_s}, to = '2'"));
        draw.notes.push("a rollout".into());
    }

    let description = draw.notes.join(", ");
    let toml = format!(
        "# {description}\nseed = {seed}\nduration_s = {duration_s}\nwarmup_s = {warmup_s}\n\
         deadline_ms = {deadline_ms}\n{}",
        draw.tables
    );
    Drawn { description, toml }
}

/// Each hardship is in a minority of the workloads, so that most have a few and can be met.
struct Draw {
    rng: Pcg64Mcg,
    tables: String,
    notes: Vec<String>,
}

impl Draw {
    /// Returns the servers without the spares, and the frontends.
    fn fleet(&mut self) -> (f64, f64) {
        let servers = self.scale(12.0..96.0).round();
        let spare = self.sometimes(0.75, 0.0..0.25).unwrap_or(0.0);
        let frontends = self.scale(1.0..servers / 3.0).round();
        let racks = self.rng.random_range(3..=12);
        let keys = format!(
            "servers = {servers}, spare = {spare}, frontends = {frontends}, racks = {racks}"
        );
        self.table("[fleet]", &keys);
        self.notes.push(format!(
            "{servers} servers +{:.0}% in {racks} racks, {frontends} frontends",
            spare * 100.0
        ));
        (servers, frontends)
    }

    /// Returns the queries a second that a server would finish with all lanes going at the pace
    /// that they have under `load`.
    fn service(&mut self, deadline_ms: f64, load: f64) -> f64 {
        let lanes = self.pick(&[1, 1, 2, 3, 4, 6, 8, 10, 12, 16]);
        let median_ms = self.between(0.1 * deadline_ms..0.65 * deadline_ms);
        let sigma = self.scale(0.03..0.3);
        self.table(
            "[service]",
            &format!("lanes = {lanes}, median_ms = {median_ms}, sigma = {sigma}"),
        );
        self.notes.push(format!(
            "{lanes} lanes {:.0}% busy, {median_ms:.0} of {deadline_ms} ms, sigma {sigma}",
            load * 100.0
        ));

        self.key("parity_cost", 0.5, 0.8..1.6);
        self.key("fixed_share", 0.6, 0.05..0.6);
        let slow_share = self.key("slow_share", 0.25, 0.005..0.05);
        let slow_factor = slow_share.and_then(|_| self.key("slow_factor", 1.0, 1.5..3.0));
        let crowding = if lanes > 1 && self.chance(0.2) {
            self.tables += "batches = true\n";
            self.notes.push("batches".into());
            0.0
        } else {
            self.key("crowding", 0.3, 0.1..0.8).unwrap_or(0.0)
        };

        let slow =
            slow_share.zip(slow_factor).map_or(0.0, |(share, factor)| share * (factor - 1.0));
        let luck = (sigma * sigma / 2.0).exp() * (1.0 + slow);
        // A job counts its own lane, however few of the others are in use.
        let busy = (1.0 + load * f64::from(lanes - 1)) / f64::from(lanes);
        f64::from(lanes) * 1e3 / (median_ms * luck * (1.0 - crowding + 2.0 * crowding * busy))
    }

    fn traffic(&mut self, peak_qps: f64, duration_s: f64) {
        let points = match self.sometimes(0.2, 0.3..0.8) {
            Some(share) => {
                self.notes.push(format!("rising from {:.0}%", share * 100.0));
                format!("[0,{}],[{},{peak_qps}]", (share * peak_qps).round(), duration_s / 4.0)
            }
            None => format!("[0,{peak_qps}]"),
        };
        let image_zipf = self.between(0.0..1.2);
        self.table("[traffic]", &format!("qps = [{points}], image_zipf = {image_zipf}"));
        self.key("frontend_zipf", 0.4, 0.3..1.2);
        self.key("burst", 0.4, 1.5..5.0);
    }

    /// Frontends' stalls are rare, since no policy can do anything about them, and what they cost
    /// would hide every other difference.
    fn stalls(&mut self) {
        let targets = [("server", 0.8), ("rack", 0.2), ("model", 0.2), ("frontend", 0.08)];
        for (target, chance) in targets {
            if self.chance(chance) {
                let percent = self.scale(0.2..3.0);
                let (median_ms, sigma) = (self.scale(20.0..400.0).round(), self.between(0.3..1.0));
                let keys = format!(
                    "kind = 'stalls', target = '{target}', share = {:.4}, median_ms = {median_ms}, sigma = {sigma}",
                    percent / 100.0
                );
                self.table("[[faults]]", &keys);
                self.notes.push(format!("{target} stalls {percent}% x {median_ms} ms"));
            }
        }
    }

    fn event(&mut self, duration_s: f64) {
        let kind = self.pick(&["kill", "pause", "slow", "cut"]);
        let targets = ["server", "server", "server", "rack", "rack", "frontend", "control"];
        let target = self.pick(&targets[..if kind == "slow" { 5 } else { 7 }]);
        let count = if target == "server" { self.rng.random_range(1..=3) } else { 1 };
        let at_s = self.between(0.1 * duration_s..0.7 * duration_s);
        let longest_s = if target == "frontend" { 0.5 } else { 0.25 * duration_s };
        let for_s = self.scale(0.1..longest_s);
        let keys = format!(
            "kind = '{kind}', target = '{target}', count = {count}, at_s = {at_s}, for_s = {for_s}"
        );
        self.table("[[faults]]", &keys);
        let more = match kind {
            "kill" => format!("wipe = {}\n", self.chance(0.5)),
            "slow" => format!("factor = {}\n", self.scale(1.3..5.0)),
            _ => String::new(),
        };
        self.tables += &more;
        self.notes.push(format!("{kind} {count} {target} for {for_s:.1} s"));
    }

    fn table(&mut self, header: &str, keys: &str) {
        _ = writeln!(self.tables, "\n{header}\n{}", keys.replace(", ", "\n"));
    }

    /// Adds a key to the last table with this `chance`, and otherwise leaves it at its default.
    fn key(&mut self, name: &str, chance: f64, range: Range<f64>) -> Option<f64> {
        let value = self.sometimes(chance, range)?;
        _ = writeln!(self.tables, "{name} = {value}");
        self.notes.push(format!("{name} {value}"));
        Some(value)
    }

    fn sometimes(&mut self, chance: f64, range: Range<f64>) -> Option<f64> {
        self.chance(chance).then(|| self.between(range))
    }

    fn chance(&mut self, chance: f64) -> bool {
        self.rng.random_bool(chance)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there are choices")
    }

    fn between(&mut self, range: Range<f64>) -> f64 {
        rounded(self.rng.random_range(range))
    }

    /// Each doubling within the range is as likely as any other.
    fn scale(&mut self, range: Range<f64>) -> f64 {
        rounded(self.rng.random_range(range.start.ln()..range.end.ln()).exp())
    }
}

/// To a number that reads well in a file.
fn rounded(value: f64) -> f64 {
    let scale = if value < 0.1 { 1000.0 } else { 100.0 };
    (value * scale).round() / scale
}

#[cfg(test)]
mod tests {
    use tailcut_workload::Workload;

    use super::*;

    #[test]
    fn every_draw_loads_and_together_they_use_every_key() {
        let all: String = (0..500)
            .map(|seed| draw(seed, 300_000).toml)
            .inspect(|toml| {
                toml.parse::<Workload>().unwrap_or_else(|error| panic!("{error}\n{toml}"));
            })
            .collect();
        let format = include_str!("../../../../workloads/README.md");
        let example = format.split("```").nth(1).unwrap().lines();
        for (key, _) in example.filter_map(|line| line.trim_start_matches("# ").split_once(" = ")) {
            // That is for `starve`, whose quotas the simulator leaves out.
            assert!(key == "by" || all.contains(&format!("\n{key} = ")), "`{key}` is never drawn");
        }
    }
}
