//! What the survey found, as text, JSON and a page.

use std::fmt::{self, Write};

use serde::Serialize;
use tailcut_core::frontend::Policy;

use crate::fit::{Fit, Stalls};
use crate::forecast::Forecast;
use crate::log::{Log, Request};

/// With fewer stalls than this, their share is not known to within a third.
const ENOUGH_STALLS: usize = 30;
const HEADINGS: [&str; 4] = ["policy", "missed", "if machines stall", "fewest servers"];

#[derive(Serialize)]
pub struct Report {
    pub verdict: String,
    pub servers: usize,
    deadline_ms: f64,
    pub target_missed: f64,
    pub missed_today: f64,
    seen: Vec<String>,
    pub forecasts: Vec<Forecast>,
    warnings: Vec<String>,
}

impl Report {
    pub fn new(
        log: &Log,
        fit: &Fit,
        deadline_ms: f64,
        target_missed: f64,
        forecasts: Vec<Forecast>,
    ) -> Self {
        let is_missed = |request: &Request| {
            !request.answered || (request.end - request.start) * 1e3 > deadline_ms
        };
        let missed_today = log.share(is_missed);
        let mut report = Self {
            verdict: String::new(),
            servers: fit.servers,
            deadline_ms,
            target_missed,
            missed_today,
            seen: seen(log, fit),
            forecasts,
            warnings: warnings(log, fit),
        };
        let unexplained = log.unattributed.iter().filter(|request| is_missed(request)).count();
        report.verdict = report.verdict(unexplained as f64 / log.total() as f64);
        // `plain` routes by load, which is no worse than what a usual balancer does.
        if report.forecasts[0].missed > 2.0 * missed_today + target_missed {
            report.warnings.push(
                "Even `plain` is forecast to do far worse than today, so the fit is poor. Is `--lanes` \
                 too low, or the traffic steadier than independent users make it?".into(),
            );
        }
        report
    }

    /// Names the simplest thing that meets the target. The forecasts lack the `unexplained` misses.
    fn verdict(&self, unexplained: f64) -> String {
        let Self { servers, target_missed, .. } = *self;
        if self.missed_today <= target_missed {
            return "These servers meet the target as they are. You do not need tailcut for that."
                .into();
        }
        if unexplained > target_missed {
            return format!(
                "This log cannot show what would meet the target: {} of requests missed after a retry or \
                 with no server's response. Log again with retries off, or use `--watch`.",
                percent(unexplained)
            );
        }
        let Some(simplest) =
            self.forecasts.iter().find(|forecast| forecast.missed <= target_missed)
        else {
            let needs = self.forecasts.iter().map(|forecast| &forecast.need);
            return match needs.filter(|need| need.meets_target).min_by_key(|need| need.servers) {
                Some(need) => format!(
                    "No policy meets the target on today's {servers} servers. `{}` does on {}.",
                    need.policy, need.servers
                ),
                None => "No policy meets the target, even on twice the servers. It takes a longer \
                         deadline, a quicker model or fewer stalls."
                    .into(),
            };
        };
        let advice = match simplest.policy {
            Policy::Plain => {
                "Routing by load is enough. Try a least-request balancer before tailcut."
            }
            Policy::Hedge => {
                "Plain hedging is enough. Envoy and gRPC clients can do that without tailcut."
            }
            Policy::Resend => {
                "Hedging is not enough, but tailcut's re-sending is. It needs no parity model: `tailcut deploy model.onnx`."
            }
            Policy::Replicate => {
                "Only sending every query twice is enough, and today's servers have room for that."
            }
            _ => "Neither hedging nor re-sending is enough, but tailcut with a parity model is.",
        };
        let is_close = 2.0 * simplest.missed > target_missed;
        format!(
            "{advice}{}",
            if is_close { " It is a close call, so try it before you rely on it." } else { "" }
        )
    }

    fn today(&self) -> String {
        format!(
            "Today {} of requests get no answer within {} ms. The target is {}.",
            percent(self.missed_today),
            self.deadline_ms,
            percent(self.target_missed)
        )
    }

    fn legend(&self) -> String {
        format!(
            "Simulated. The shares missed are on today's {} servers: first if a stall stops only the \
             inference server, which is the harder case and the one that the rest assumes, then if it stops the whole machine.",
            self.servers
        )
    }

    fn rows(&self) -> impl Iterator<Item = [String; 4]> {
        self.forecasts.iter().map(
            |Forecast { policy, missed, missed_if_machines_stall, need, .. }| {
                let fewest = format!(
                    "{}{}",
                    if need.meets_target { "" } else { "more than " },
                    need.servers
                );
                [policy.to_string(), percent(*missed), percent(*missed_if_machines_stall), fewest]
            },
        )
    }

    /// Every text here is our own, so none needs escaping.
    pub fn page(&self, picture: &str) -> String {
        let wrap = |tag: &str, items: &[String]| {
            items.iter().fold(String::new(), |mut html, item| {
                _ = write!(html, "<{tag}>{item}</{tag}>");
                html
            })
        };
        let rows = self.rows().map(|row| wrap("td", &row));
        let rows =
            Vec::from_iter([wrap("th", &HEADINGS.map(String::from))].into_iter().chain(rows));
        let html = format!(
            include_str!("page.html"),
            verdict = self.verdict,
            today = self.today(),
            picture = picture,
            rows = wrap("tr", &rows),
            legend = self.legend(),
            seen = wrap("li", &self.seen),
            warnings = wrap("li", &self.warnings),
        );
        let code = |(index, part)| {
            if index % 2 == 1 { format!("<code>{part}</code>") } else { String::from(part) }
        };
        html.split('`').enumerate().map(code).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n{}\n", self.today(), self.verdict)?;
        for [policy, missed, machines, fewest] in
            [HEADINGS.map(String::from)].into_iter().chain(self.rows())
        {
            writeln!(f, "{policy:<10}{missed:>10}{machines:>20}{fewest:>17}")?;
        }
        writeln!(f, "{}\n", self.legend())?;
        self.seen.iter().chain(&self.warnings).try_for_each(|line| writeln!(f, "- {line}"))
    }
}

fn seen(log: &Log, fit: &Fit) -> Vec<String> {
    let inference = &fit.inference;
    let busy = fit.peak_qps() * inference.median_s / (fit.servers as f64 * f64::from(fit.lanes));
    let stalls = |whose: &str, stalls: &Stalls| {
        let (share, ms) = (percent(stalls.share), stalls.median_s * 1e3);
        format!("{whose} stalled {share} of the time, typically for {ms:.0} ms.")
    };
    let mut seen = vec![
        format!(
            "{} requests in {:.0} s. At the peak, {:.0} a second kept {:.0}% of the lanes busy.",
            log.count(),
            log.span_s,
            fit.peak_qps(),
            busy * 100.0
        ),
        format!(
            "An inference took {:.1} ms, give or take {:.0}%.",
            inference.median_s * 1e3,
            inference.sigma * 100.0
        ),
    ];
    if inference.slow_share > 0.0 {
        let (share, factor) = (percent(inference.slow_share), inference.slow_factor);
        seen.push(format!("{share} of them were slow, and took about {factor:.1} times as long."));
    }
    seen.extend(fit.own_stalls.iter().map(|own| stalls("Each server", own)));
    seen.extend(fit.shared_stalls.iter().map(|shared| {
        stalls("Most servers together", shared) + " No policy covers that: look at what they share."
    }));
    seen
}

fn warnings(log: &Log, fit: &Fit) -> Vec<String> {
    let mut warnings = vec![
        "Take a forecast to be good to a factor of two. `auto` assumes a parity model like that of \
         `--bundle`, which `tailcut train` makes for yours."
            .to_owned(),
    ];
    let stalls = fit.own_stalls.as_ref().map_or(0, |stalls| stalls.count);
    if stalls < ENOUGH_STALLS {
        warnings.push(format!("Only {stalls} stalls were seen, and {ENOUGH_STALLS} are needed to be sure of them. Watch for longer."));
    }
    if fit.one_offs > 0 {
        let often = if fit.one_offs == 1 { "once" } else { "twice" };
        warnings.push(format!("Most servers stalled together {often}, as at a cold start. The forecast leaves that out, since no rate can be told from it."));
    }
    let failed = log
        .share(|request| !request.answered && request.end - request.start < fit.inference.median_s);
    if failed > 0.0 {
        warnings.push(format!("{} of requests failed at once, as on a server that is down. The forecast has no such outage.", percent(failed)));
    }
    if !log.unattributed.is_empty() {
        warnings.push(format!(
            "{} requests were retried, or no server responded to them. They count in today's figure, but the \
             forecast cannot see the stalls behind them, and may be too hopeful.",
            log.unattributed.len()
        ));
    }
    if log.servers.len() > fit.servers {
        warnings.push(format!("The log has {} addresses, of which {} were in service at its busiest. The forecast is for that many.", log.servers.len(), fit.servers));
    }
    if log.skipped > 0 {
        warnings.push(format!("{} lines were left out: they were bad requests.", log.skipped));
    }
    warnings
}

/// To two significant digits.
pub fn percent(share: f64) -> String {
    let rounded: f64 = format!("{:.1e}", share * 100.0).parse().expect("a float was written");
    format!("{rounded}%")
}

#[cfg(test)]
mod tests {
    use tailcut_sim::plan::Need;

    use super::*;

    fn verdict(missed_today: f64, [plain, hedge, auto]: [f64; 3]) -> String {
        let forecast = |(policy, missed): (Policy, f64)| {
            let meets_target = policy == Policy::Auto;
            let need = Need {
                policy: policy.name(),
                meets_target,
                servers: 14,
                missed,
                good: 1.0,
                cost: 1.0,
            };
            Forecast { policy, missed, missed_if_machines_stall: missed, need, curve: Vec::new() }
        };
        let missed = [(Policy::Plain, plain), (Policy::Hedge, hedge), (Policy::Auto, auto)];
        let report = Report {
            verdict: String::new(),
            servers: 10,
            deadline_ms: 60.0,
            target_missed: 0.001,
            missed_today,
            seen: Vec::new(),
            forecasts: missed.map(forecast).into(),
            warnings: Vec::new(),
        };
        report.verdict(0.0)
    }

    #[test]
    fn the_verdict_names_the_simplest_thing_that_will_do() {
        assert!(verdict(0.0005, [0.0; 3]).contains("as they are"));
        assert!(verdict(0.01, [0.003, 0.0001, 0.0]).starts_with("Plain hedging is enough"));
        assert!(verdict(0.01, [0.003, 0.0009, 0.0]).contains("close call"));
        assert!(verdict(0.01, [0.003, 0.002, 0.0]).contains("parity model is."));
        assert!(verdict(0.01, [0.003; 3]).ends_with("`auto` does on 14."));
    }
}
