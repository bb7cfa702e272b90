//! Rejects impossible values by name, so that nothing downstream needs to doubt a `Workload`.

use std::ops::RangeInclusive;

use crate::{Count, Fault, FaultKind, Network, Service, Target, Workload, WorkloadError};

type Checked = Result<(), WorkloadError>;

const SECONDS: RangeInclusive<f64> = 0.0..=1e6;
const LENGTH_S: RangeInclusive<f64> = 0.001..=1e6;
const SIGMA: RangeInclusive<f64> = 0.0..=5.0;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const FACTOR: RangeInclusive<f64> = 0.001..=1e4;
const ZIPF: RangeInclusive<f64> = 0.0..=20.0;
const NODES: RangeInclusive<f64> = 1.0..=1e6;

fn impossible(key: &str, problem: impl Into<String>) -> Checked {
    Err(WorkloadError::Impossible { key: key.into(), problem: problem.into() })
}

fn within(key: &str, value: f64, range: RangeInclusive<f64>) -> Checked {
    if range.contains(&value) {
        return Ok(());
    }
    impossible(key, format!("must be from {} to {}, but is {value}", range.start(), range.end()))
}

impl Service {
    pub fn validate(&self) -> Checked {
        within("service.lanes", self.lanes.into(), 1.0..=u16::MAX.into())?;
        within("service.median_ms", self.median_ms, 0.0..=600_000.0)?;
        within("service.sigma", self.sigma, SIGMA)?;
        within("service.parity_cost", self.parity_cost.unwrap_or(1.0), FACTOR)?;
        within("service.fixed_share", self.fixed_share, SHARE)?;
        within("service.crowding", self.crowding, SHARE)?;
        within("service.slow_share", self.slow_share, SHARE)?;
        within("service.slow_factor", self.slow_factor, FACTOR)
    }
}

impl Workload {
    pub(crate) fn validate(&self) -> Checked {
        within("duration_s", self.duration_s, LENGTH_S)?;
        within("warmup_s", self.warmup_s, SECONDS)?;
        within("deadline_ms", self.deadline_ms, 0.001..=600_000.0)?;

        within("fleet.servers", self.fleet.servers as f64, NODES)?;
        within("fleet.spare", self.fleet.spare, 0.0..=10.0)?;
        within("fleet.frontends", self.fleet.frontends as f64, NODES)?;
        within("fleet.racks", self.fleet.racks as f64, 1.0..=self.fleet.with_spares() as f64)?;
        within("fleet.zones", self.fleet.zones as f64, 1.0..=self.fleet.racks as f64)?;

        let Network { round_trip_ms, jitter_ms, zone_round_trip_ms, packet_us, frontend_us } =
            self.network;
        for (name, value) in [
            ("round_trip_ms", round_trip_ms),
            ("jitter_ms", jitter_ms),
            ("zone_round_trip_ms", zone_round_trip_ms),
            ("packet_us", packet_us),
            ("frontend_us", frontend_us),
        ] {
            within(&format!("network.{name}"), value, 0.0..=1e4)?;
        }

        self.service.validate()?;
        self.validate_traffic()?;
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault, |key| format!("faults[{index}].{key}"))?;
        }
        for (index, rollout) in self.rollouts.iter().enumerate() {
            self.validate_start(&format!("rollouts[{index}].at_s"), rollout.at_s)?;
            if rollout.to.is_empty() {
                return impossible(&format!("rollouts[{index}].to"), "must name a version");
            }
        }
        Ok(())
    }

    fn validate_traffic(&self) -> Checked {
        let traffic = &self.traffic;
        if traffic.qps.is_empty() {
            return impossible("traffic.qps", "needs at least one [second, rate] point");
        }
        for (index, &(second, rate)) in traffic.qps.iter().enumerate() {
            within(&format!("traffic.qps[{index}][0]"), second, SECONDS)?;
            within(&format!("traffic.qps[{index}][1]"), rate, 0.0..=1e9)?;
        }
        if !traffic.qps.is_sorted_by(|a, b| a.0 <= b.0) {
            return impossible("traffic.qps", "must list its points in order of time");
        }
        if ![0, self.fleet.zones].contains(&traffic.zone_weights.len()) {
            return impossible(
                "traffic.zone_weights",
                "needs one number for each of `fleet.zones`",
            );
        }
        for (zone, &weight) in traffic.zone_weights.iter().enumerate() {
            within(&format!("traffic.zone_weights[{zone}]"), weight, FACTOR)?;
        }
        within("traffic.frontend_zipf", traffic.frontend_zipf, ZIPF)?;
        within("traffic.image_zipf", traffic.image_zipf, ZIPF)?;
        within("traffic.burst", traffic.burst, 1.0..=10_000.0)
    }

    fn validate_start(&self, key: &str, at_s: f64) -> Checked {
        within(key, at_s, SECONDS)?;
        if at_s > self.duration_s {
            return impossible(
                key,
                format!("is {at_s}, after the run ends (`duration_s` is {})", self.duration_s),
            );
        }
        Ok(())
    }

    fn validate_fault(&self, fault: &Fault, key: impl Fn(&str) -> String) -> Checked {
        let (required, optional): (&[&str], &[&str]) = match fault.kind {
            FaultKind::Stalls => (&["share", "median_ms", "sigma"], &["at_s", "target", "count"]),
            FaultKind::Kill => (&["target", "at_s"], &["count", "wipe"]),
            FaultKind::Slow => (&["target", "at_s", "factor"], &["count"]),
            FaultKind::Starve => (&["target", "at_s", "share"], &["count", "by"]),
            FaultKind::Pause | FaultKind::Cut => (&["target", "at_s"], &["count"]),
        };
        let kind = format!("{:?}", fault.kind).to_lowercase();
        for (name, present) in [
            ("at_s", fault.at_s.is_some()),
            ("target", fault.target.is_some()),
            ("count", fault.count.is_some()),
            ("wipe", fault.wipe.is_some()),
            ("factor", fault.factor.is_some()),
            ("share", fault.share.is_some()),
            ("median_ms", fault.median_ms.is_some()),
            ("sigma", fault.sigma.is_some()),
            ("by", fault.by.is_some()),
        ] {
            if required.contains(&name) && !present {
                return impossible(&key(name), format!("is needed by a `{kind}` fault"));
            }
            if present && !required.contains(&name) && !optional.contains(&name) {
                return impossible(&key(name), format!("means nothing to a `{kind}` fault"));
            }
        }

        self.validate_start(&key("at_s"), fault.at_s.unwrap_or(0.0))?;
        for (name, value, range) in [
            ("for_s", fault.for_s, LENGTH_S),
            ("factor", fault.factor, FACTOR),
            ("share", fault.share, 0.0..=0.999),
            ("median_ms", fault.median_ms, 0.01..=1e6),
            ("sigma", fault.sigma, SIGMA),
            ("zone", fault.zone.map(|zone| zone as f64), 0.0..=(self.fleet.zones - 1) as f64),
        ] {
            value.map_or(Ok(()), |value| within(&key(name), value, range))?;
        }

        let available = match (fault.kind, fault.target) {
            (FaultKind::Slow, Some(target)) if !matches!(target, Target::Server | Target::Rack) => {
                return impossible(&key("target"), "must be `server` or `rack` for a `slow` fault");
            }
            (FaultKind::Starve, Some(Target::Control | Target::Model | Target::Zone)) => {
                return impossible(
                    &key("target"),
                    "must be `server`, `rack` or `frontend` for `starve`",
                );
            }
            (FaultKind::Stalls, Some(Target::Control)) => {
                return impossible(
                    &key("target"),
                    "must be `server`, `rack`, `zone`, `frontend` or `model` for `stalls`",
                );
            }
            (kind, Some(Target::Model)) if kind != FaultKind::Stalls => {
                return impossible(&key("target"), "can be `model` only for `stalls`");
            }
            // The size of the control plane is the runner's choice, not the file's.
            (_, Some(Target::Control)) => return Ok(()),
            _ => self.units(fault, self.fleet.with_spares(), 0).len(),
        };
        match fault.count {
            Some(Count::Some(count)) => within(&key("count"), count as f64, 1.0..=available as f64),
            Some(Count::All) | None => Ok(()),
        }
    }
}
