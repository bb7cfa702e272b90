//! Rejects impossible values by name, so that nothing downstream needs to doubt a `Workload`.

use std::ops::RangeInclusive;

use crate::{Count, Fault, FaultKind, Service, Stream, Target, Workload, WorkloadError};

type Checked = Result<(), WorkloadError>;

const SECONDS: RangeInclusive<f64> = 0.0..=1e6;
const LENGTH_S: RangeInclusive<f64> = 0.001..=1e6;
const SIGMA: RangeInclusive<f64> = 0.0..=5.0;
const SHARE: RangeInclusive<f64> = 0.0..=1.0;
const FACTOR: RangeInclusive<f64> = 0.001..=1e4;
/// A real model is slowed by about that many threads that never sleep.
const REAL_FACTOR: RangeInclusive<f64> = 1.0..=100.0;
const ZIPF: RangeInclusive<f64> = 0.0..=20.0;
const NODES: RangeInclusive<f64> = 1.0..=1e6;
const DEADLINE_MS: RangeInclusive<f64> = 0.001..=600_000.0;
/// A link that loses everything is a `cut`.
const LOSS: RangeInclusive<f64> = 0.0..=0.5;
const MBIT: RangeInclusive<f64> = 1.0..=1e6;

fn impossible(key: &str, problem: impl Into<String>) -> Checked {
    Err(WorkloadError::Impossible { key: key.into(), problem: problem.into() })
}

fn within(key: &str, value: f64, range: RangeInclusive<f64>) -> Checked {
    if range.contains(&value) {
        return Ok(());
    }
    impossible(key, format!("must be from {} to {}, but is {value}", range.start(), range.end()))
}

fn within_if_set(key: &str, value: Option<f64>, range: RangeInclusive<f64>) -> Checked {
    value.map_or(Ok(()), |value| within(key, value, range))
}

fn validate_rates(key: &str, points: &[(f64, f64)]) -> Checked {
    if points.is_empty() {
        return impossible(key, "needs at least one [second, rate] point");
    }
    for (index, &(second, rate)) in points.iter().enumerate() {
        within(&format!("{key}[{index}][0]"), second, SECONDS)?;
        within(&format!("{key}[{index}][1]"), rate, 0.0..=1e9)?;
    }
    if !points.is_sorted_by(|a, b| a.0 <= b.0) {
        return impossible(key, "must list its points in order of time");
    }
    Ok(())
}

fn validate_streams(streams: &[Stream]) -> Checked {
    within("traffic.streams", streams.len() as f64, 0.0..=1000.0)?;
    let is_word = |it: &str| {
        !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    for (index, stream) in streams.iter().enumerate() {
        let key = |name| format!("traffic.streams[{index}].{name}");
        if streams[..index].iter().any(|other| other.name == stream.name) {
            return impossible(&key("name"), "is that of an earlier stream");
        }
        if stream.tenant.is_some() != streams[0].tenant.is_some() {
            return impossible(&key("tenant"), "must be set for every stream, or for none");
        }
        if !stream.tenant.as_deref().is_none_or(is_word) {
            return impossible(&key("tenant"), "must be made of letters, digits and hyphens");
        }
        stream.qps.as_ref().map_or(Ok(()), |points| validate_rates(&key("qps"), points))?;
        within(&key("share"), stream.share, 0.0..=1e4)?;
        within_if_set(&key("deadline_ms"), stream.deadline_ms, DEADLINE_MS)?;
    }
    Ok(())
}

impl Service {
    pub fn validate(&self) -> Checked {
        within("service.lanes", self.lanes.into(), 1.0..=u16::MAX.into())?;
        within("service.median_ms", self.median_ms, 0.0..=600_000.0)?;
        within("service.sigma", self.sigma, SIGMA)?;
        within("service.parity_cost", self.parity_cost.unwrap_or(1.0), FACTOR)?;
        within("service.fixed_share", self.fixed_share, SHARE)?;
        within("service.crowding", self.crowding, SHARE)?;
        within("service.serial_share", self.serial_share.unwrap_or(1.0), SHARE)?;
        within("service.slow_share", self.slow_share, SHARE)?;
        within("service.slow_factor", self.slow_factor, FACTOR)
    }
}

impl Workload {
    pub(crate) fn validate(&self) -> Checked {
        within("duration_s", self.duration_s, LENGTH_S)?;
        within("warmup_s", self.warmup_s, SECONDS)?;
        within("deadline_ms", self.deadline_ms, DEADLINE_MS)?;

        within("fleet.servers", self.fleet.servers as f64, NODES)?;
        within("fleet.spare", self.fleet.spare, 0.0..=10.0)?;
        within("fleet.frontends", self.fleet.frontends as f64, NODES)?;
        within("fleet.racks", self.fleet.racks as f64, 1.0..=self.fleet.with_spares() as f64)?;
        within("fleet.zones", self.fleet.zones as f64, 1.0..=self.fleet.racks as f64)?;

        for (name, cores) in [
            ("server_cores", self.fleet.server_cores),
            ("frontend_cores", self.fleet.frontend_cores),
        ] {
            within_if_set(&format!("fleet.{name}"), cores.map(|it| it as f64), 1.0..=1024.0)?;
        }

        let network = self.network;
        for (name, value) in [
            ("round_trip_ms", network.round_trip_ms),
            ("jitter_ms", network.jitter_ms),
            ("zone_round_trip_ms", network.zone_round_trip_ms),
            ("packet_us", network.packet_us),
            ("frontend_us", network.frontend_us),
        ] {
            within(&format!("network.{name}"), value, 0.0..=1e4)?;
        }
        within("network.loss", network.loss, LOSS)?;
        within_if_set("network.mbit", network.mbit, MBIT)?;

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
        validate_rates("traffic.qps", &traffic.qps)?;
        validate_streams(&traffic.streams)?;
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
        within("traffic.retries", traffic.retries.into(), 0.0..=10.0)?;
        within("traffic.retry_after_ms", traffic.retry_after_ms, 0.0..=10_000.0)?;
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
            FaultKind::Link => (&["target", "at_s"], &["count", "loss", "mbit"]),
            FaultKind::Pause | FaultKind::Cut | FaultKind::Vanish => {
                (&["target", "at_s"], &["count"])
            }
        };
        let kind = fault.kind.name();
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
            ("loss", fault.loss.is_some()),
            ("mbit", fault.mbit.is_some()),
        ] {
            if required.contains(&name) && !present {
                return impossible(&key(name), format!("is needed by a `{kind}` fault"));
            }
            if present && !required.contains(&name) && !optional.contains(&name) {
                return impossible(&key(name), format!("means nothing to a `{kind}` fault"));
            }
        }

        if fault.kind == FaultKind::Link && fault.loss.or(fault.mbit).is_none() {
            return impossible(&key("loss"), "or `mbit` is needed by a `link` fault");
        }
        if self.has_real_model() {
            within_if_set(&key("factor"), fault.factor, REAL_FACTOR)?;
        }

        self.validate_start(&key("at_s"), fault.at_s.unwrap_or(0.0))?;
        for (name, value, range) in [
            ("for_s", fault.for_s, LENGTH_S),
            ("factor", fault.factor, FACTOR),
            ("share", fault.share, 0.0..=0.999),
            ("median_ms", fault.median_ms, 0.01..=1e6),
            ("sigma", fault.sigma, SIGMA),
            ("loss", fault.loss, LOSS),
            ("mbit", fault.mbit, MBIT),
            ("zone", fault.zone.map(|zone| zone as f64), 0.0..=(self.fleet.zones - 1) as f64),
        ] {
            within_if_set(&key(name), value, range)?;
        }

        let available = match (fault.kind, fault.target) {
            (FaultKind::Slow | FaultKind::Vanish, Some(target))
                if !matches!(target, Target::Server | Target::Rack) =>
            {
                let problem = format!("must be `server` or `rack` for a `{kind}` fault");
                return impossible(&key("target"), problem);
            }
            (
                FaultKind::Starve | FaultKind::Link,
                Some(Target::Control | Target::Model | Target::Zone),
            ) => {
                let problem = format!("must be `server`, `rack` or `frontend` for `{kind}`");
                return impossible(&key("target"), problem);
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
