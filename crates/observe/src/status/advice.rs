//! The one thing that an operator should do next. The limits are those of the alerts.

use tailcut_core::frontend::Cause;

use super::timings::VersionTiming;
use super::traffic::{Load, Traffic, names, percent};

/// For a deadline that is promised at the 99.9th percentile.
const MOST_MISSED: f64 = 0.001;
/// For what no deadline depends on: answers rebuilt for want of room, and clients' own mistakes.
const MOST_OTHERWISE: f64 = 0.01;
/// Stalls seldom call for more reconstructions than this.
const MOST_REBUILT: f64 = 0.05;
/// Beyond this, bursts queue.
const BUSY: f64 = 0.7;
/// What `tailcut plan` sizes frontends for.
const FRONTEND_LOAD: f64 = 0.6;
/// Servers that are less busy than this on average are mostly idle.
const IDLE: f64 = 0.5;

impl Traffic {
    /// One sentence, and a second if a model is too slow for its deadline.
    pub fn advice(&self, warnings: &[String]) -> String {
        let unheard = names(&self.unheard_frontends);
        if self.frontends.nodes == 0 && unheard.is_empty() {
            "Start a frontend with `tailcut frontend`, as none is running.".into()
        } else if self.frontends.nodes == 0 {
            format!(
                "Check {unheard}: no frontend answers, so they are frozen, or their `--metrics` \
                 ports cannot be reached from here."
            )
        } else if !self.expired.is_empty() {
            format!("Renew the `--tls` certificate of {}: it has expired.", names(&self.expired))
        } else if let Some((cause, share)) = self.our_worst() {
            self.remedy(cause, &percent(share), warnings)
        } else if !unheard.is_empty() {
            format!(
                "Check {unheard}: frozen, gone, or with a `--metrics` port that is out of reach."
            )
        } else if !self.lost_servers.is_empty() {
            format!("Restart or replace {}, though the others are coping.", self.lost())
        } else if !self.slow_servers.is_empty() {
            format!("Check or replace {}: much slower than the rest.", names(&self.slow_servers))
        } else if self.share(self.per_second.reconstructed) > MOST_REBUILT {
            format!(
                "Allow a longer deadline, or see why servers are slow: {} of queries got a \
                 reconstruction, because the model's own answer was late.{}",
                percent(self.share(self.per_second.reconstructed)),
                self.slowest_version()
            )
        } else if let Some((name, _)) = self.busy_frontend() {
            let more = self.more_frontends(0.0);
            format!("Add {more}, or spread clients more evenly, as {name} is nearly full.")
        } else if let Some(cause) = [Cause::Input, Cause::Client]
            .into_iter()
            .find(|&it| self.missed_by(it) > MOST_OTHERWISE)
        {
            self.remedy(cause, &percent(self.missed_by(cause)), warnings)
        } else if !warnings.is_empty() {
            "Deadlines are being met, but see to the warnings.".into()
        } else if self.per_second.queries + self.per_second.background_answered == 0.0 {
            "No query has come, so if you expect some, check the clients and the load balancer."
                .into()
        } else {
            "Nothing needs doing.".into()
        }
    }

    /// The fleet's own worst failing, if it matters, and its share. Causes with one remedy count as one.
    fn our_worst(&self) -> Option<(Cause, f64)> {
        let of = |cause| (cause, self.missed_by(cause));
        let both = |one, other| (one, self.missed_by(one) + self.missed_by(other));
        let ours = [
            both(Cause::Socket, Cause::OwnPause),
            of(Cause::Decoding),
            of(Cause::Network),
            both(Cause::NoRoom, Cause::ServerQueue),
            of(Cause::SlowModel),
            of(Cause::StalledServer),
        ];
        if ours.iter().map(|(_, share)| share).sum::<f64>() > MOST_MISSED {
            ours.into_iter().max_by(|a, b| a.1.total_cmp(&b.1))
        } else {
            Some((Cause::NoRoom, self.unmet())).filter(|&(_, share)| share > MOST_OTHERWISE)
        }
    }

    /// A sentence on the version that fits its deadline worst, unless all fit.
    fn slowest_version(&self) -> String {
        let share = |it: &VersionTiming| it.timing.inference_ms / it.timing.deadline_ms;
        let too_slow = self.timings.iter().filter(|it| !it.timing.fits());
        let worst = too_slow.max_by(|a, b| share(a).total_cmp(&share(b)));
        let rate =
            |model| self.by_model.iter().find(|it| it.name == model).map_or(0.0, |it| it.queries);
        worst.map(|it| format!(" {it}: {}.", it.remedy(rate(&*it.model)))).unwrap_or_default()
    }

    fn busy_frontend(&self) -> Option<&(String, f64)> {
        self.frontends.busiest.as_ref().filter(|(_, busy)| *busy > BUSY)
    }

    fn more_frontends(&self, unmet: f64) -> String {
        to_add(&self.frontends, unmet, FRONTEND_LOAD, "frontend")
    }

    fn remedy(&self, cause: Cause, share: &str, warnings: &[String]) -> String {
        let (lost, unmet) = (self.lost(), percent(self.unmet()));
        let servers = to_add(&self.servers, self.unmet(), BUSY, "server");
        let waited = [Cause::Socket, Cause::OwnPause, Cause::Decoding].map(|it| self.missed_by(it));
        let frontends = self.more_frontends(waited.iter().sum());
        match cause {
            Cause::Socket | Cause::OwnPause => match self.busy_frontend() {
                Some((name, _)) => format!(
                    "Add {frontends}, not servers, and check that {name} gets the CPU that it asks \
                     for: {share} of queries waited too long for one."
                ),
                None => format!(
                    "Check the frontends for CPU limits, busy neighbours and restarts, or add some \
                     if traffic comes in bursts: {share} of queries waited too long for one."
                ),
            },
            Cause::Decoding if self.busy_frontend().is_some() => format!(
                "Add {frontends}, not servers, or have clients send smaller photos: {share} of \
                 queries could not be decoded in time."
            ),
            Cause::Decoding => format!(
                "Have clients send smaller photos, or allow a longer deadline, or add frontends if \
                 photos come in bursts: {share} of queries could not be decoded in time."
            ),
            Cause::Network => format!(
                "Give the frontends' and servers' machines more bandwidth, or have clients send \
                 smaller photos: the network between them had no room for {share} of queries."
            ),
            Cause::NoRoom | Cause::ServerQueue if !lost.is_empty() => format!(
                "Restart or replace {lost}: the other servers had no room for {unmet} of queries."
            ),
            Cause::NoRoom | Cause::ServerQueue if self.servers.busy < IDLE => format!(
                "Look for bursts, a slow network, or a model that is placed on few servers: {unmet} \
                 of queries found no room, though on average the servers are only {:.0}% busy.{}",
                100.0 * self.servers.busy,
                self.costliest_model()
            ),
            Cause::NoRoom | Cause::ServerQueue if self.servers.busy < BUSY => format!(
                "Add {servers}, or have clients spread their bursts: {unmet} of queries found no \
                 room, though on average the servers are only {:.0}% busy.{}",
                100.0 * self.servers.busy,
                self.costliest_model()
            ),
            Cause::NoRoom | Cause::ServerQueue => {
                format!(
                    "Add {servers}: there was no room for {unmet} of queries.{}",
                    self.costliest_model()
                )
            }
            Cause::SlowModel => format!(
                "Allow a longer deadline, or make the model quicker: for {share} of queries it \
                 took longer than was allowed.{}",
                self.slowest_version()
            ),
            Cause::StalledServer if !lost.is_empty() => format!(
                "Restart or replace {lost}: {share} of queries were lost with their servers."
            ),
            Cause::StalledServer if !warnings.is_empty() => {
                format!("See to the warnings: {share} of queries had no working server.")
            }
            Cause::StalledServer if !self.had_stalls => format!(
                "Wait for a model to load before you use it, and restart servers one at a time: \
                 {share} of queries lost their server or found none, and no server stalled."
            ),
            Cause::StalledServer => format!(
                "Look for CPU limits, busy neighbours or a bad network on the servers' machines: \
                 {share} of queries were lost in stalls that have since ended."
            ),
            Cause::Input => format!(
                "Have clients read the errors that they get: {share} of queries were malformed, \
                 or made the model fail."
            ),
            Cause::Client => format!(
                "Check the clients' own timeouts, uplinks and shares: they cost {share} of queries."
            ),
        }
    }
}

/// As many nodes as would leave all that `busy` with the `unmet` share of queries served too, and at
/// least a tenth more, since bursts can fill nodes that are seldom busy.
fn to_add(load: &Load, unmet: f64, busy: f64, kind: &str) -> String {
    let growth = load.busy / (1.0 - unmet.min(0.95)) / busy - 1.0;
    let more = (load.nodes as f64 * growth.max(0.1)).ceil().max(1.0);
    format!("{more} {kind}{}", if more > 1.0 { "s" } else { "" })
}

#[cfg(test)]
mod tests {
    use tailcut_core::frontend::Health;

    use super::*;
    use crate::metrics::{FrontendSnapshot, Minute, Minutes, ServerHealth};
    use crate::status::rates::Rates;

    /// Of 1,000 queries a second.
    fn traffic(missed_by: &[(&str, f64)], rebuilt_for_room: f64) -> Traffic {
        let missed_by = missed_by.iter().map(|&(cause, rate)| (cause.into(), rate)).collect();
        let load = |busy| Load { nodes: 1, busy, busiest: Some(("a".into(), busy)) };
        Traffic {
            per_second: Rates { queries: 1000.0, missed_by, rebuilt_for_room, ..Rates::default() },
            servers: load(0.9),
            frontends: load(0.1),
            ..Traffic::default()
        }
    }

    #[test]
    fn answers_rebuilt_for_want_of_room_are_unmet_demand() {
        assert_eq!(traffic(&[("no_room", 0.5)], 2.0).advice(&[]), "Nothing needs doing.");
        let advice = traffic(&[("no_room", 0.5)], 40.5).advice(&[]);
        assert_eq!(advice, "Add 1 server: there was no room for 4.1% of queries.");
    }

    #[test]
    fn the_nodes_to_add_would_carry_what_was_missed_too() {
        let mut full = traffic(&[("no_room", 300.0)], 0.0);
        (full.servers.nodes, full.servers.busy) = (20, 0.95);
        assert!(full.advice(&[]).starts_with("Add 19 servers:"));
        let mut decoding = traffic(&[("decoding", 100.0)], 0.0);
        decoding.frontends = Load { nodes: 4, busy: 0.9, busiest: Some(("a".into(), 0.9)) };
        assert!(decoding.advice(&[]).starts_with("Add 3 frontends, not servers"));
    }

    #[test]
    fn more_servers_are_no_remedy_for_a_full_network_or_where_they_are_idle() {
        let advice = traffic(&[("network", 300.0), ("no_room", 20.0)], 0.0).advice(&[]);
        assert!(advice.ends_with("the network between them had no room for 30% of queries."));
        let mut idle = traffic(&[("no_room", 20.0)], 0.0);
        idle.servers.busy = 0.3;
        assert!(idle.advice(&[]).starts_with("Look for bursts, a slow network"));
    }

    #[test]
    fn stalls_are_blamed_only_if_a_server_stalled() {
        for suspicions in [0, 1] {
            let mut now = FrontendSnapshot { uptime_s: 60.0, ..Default::default() };
            now.stats.suspicions = suspicions;
            let frontends = Minutes::from([("f".into(), Minute { now, ..Minute::default() })]);
            let Traffic { had_stalls, .. } = Traffic::new(&[], &frontends, &Minutes::new());
            let advice =
                Traffic { had_stalls, ..traffic(&[("stalled_server", 20.0)], 0.0) }.advice(&[]);
            assert_eq!(advice.contains("lost in stalls"), suspicions > 0, "{advice}");
        }
    }

    #[test]
    fn a_fleet_that_misses_nothing_by_rebuilding_everything_is_not_well() {
        let mut traffic = traffic(&[], 0.0);
        traffic.per_second.reconstructed = 990.0;
        assert!(traffic.advice(&[]).contains("99% of queries got a reconstruction"));
    }

    #[test]
    fn our_own_misses_come_before_clients_mistakes_and_add_up_by_remedy() {
        let mixed = [("input", 500.0), ("socket", 2.0), ("frontend_pause", 2.0), ("no_room", 3.0)];
        assert!(
            traffic(&mixed, 0.0).advice(&[]).ends_with("0.40% of queries waited too long for one.")
        );
        assert!(traffic(&mixed[..1], 0.0).advice(&[]).starts_with("Have clients read"));
    }

    #[test]
    fn with_no_model_only_a_server_that_does_not_answer_is_lost() {
        let out =
            |name: &str| ServerHealth { name: name.into(), rack: "a".into(), health: Health::Out };
        let servers = vec![out("living"), out("dead")];
        let now = FrontendSnapshot { uptime_s: 60.0, servers, ..Default::default() };
        let frontends = Minutes::from([("f".into(), Minute { now, ..Minute::default() })]);
        let traffic = Traffic::new(&[], &frontends, &[("living".into(), Minute::default())].into());
        assert_eq!(traffic.lost_servers, ["dead"]);
    }

    #[test]
    fn servers_that_are_lost_or_slow_are_named_but_not_one_that_stalls_for_a_moment() {
        use Health::{Healthy, Out, Silent, Slow};
        let advice = |healths: [Health; 3]| {
            let servers = [("s-10", "a"), ("s-9", "a"), ("s-1", "b")].into_iter().zip(healths);
            let servers = Vec::from_iter(servers.map(|((name, rack), health)| ServerHealth {
                name: name.into(),
                rack: rack.into(),
                health,
            }));
            let now = FrontendSnapshot { uptime_s: 60.0, servers, ..Default::default() };
            let frontends = Minutes::from([("f".into(), Minute { now, ..Minute::default() })]);
            Traffic::new(&[], &frontends, &[("s-1".into(), Minute::default())].into()).advice(&[])
        };
        assert!(
            advice([Silent, Out, Silent]).starts_with("Restart or replace s-9, s-10 (all of a),")
        );
        assert!(advice([Healthy, Slow, Silent]).starts_with("Check or replace s-9:"));
        assert!(!advice([Slow; 3]).contains("s-9"));
    }
}
