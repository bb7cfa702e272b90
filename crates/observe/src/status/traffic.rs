//! The nodes' snapshots, added up.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tailcut_core::frontend::{Cause, Health};
use tailcut_fleet::{Kind, Member};

use super::rates::Rates;
use super::timings::VersionTiming;
use super::usage::{Share, shares};
use crate::metrics::{FrontendSnapshot, Minute, Minutes, ServerSnapshot};

/// How many nodes a line names. `--json` has them all.
const EXAMPLES: usize = 6;

#[derive(Default, Serialize)]
pub struct Traffic {
    /// Less than a minute while the frontends are new.
    pub(super) span_s: f64,
    pub(super) per_second: Rates,
    pub(super) by_model: Vec<Share>,
    /// Empty where there are no tokens.
    pub(super) by_tenant: Vec<Share>,
    pub(super) servers: Load,
    pub(super) frontends: Load,
    /// Those that most of their frontends have given up on.
    pub(super) lost_servers: Vec<String>,
    /// Those that most of their frontends find alive, but late with job after job, while most are not.
    pub(super) slow_servers: Vec<String>,
    /// Those with several servers, all of them lost.
    pub(super) lost_racks: Vec<String>,
    /// Those whose metrics port did not answer, and whose queries are therefore left out.
    pub(super) unheard_frontends: Vec<String>,
    /// The frontends whose certificates for clients have expired.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) expired: Vec<String>,
    /// Whether any server has fallen silent or overdue under a job.
    #[serde(skip)]
    pub(super) had_stalls: bool,
    /// Only `tailcut status` has these.
    pub(super) timings: Vec<VersionTiming>,
}

/// How much of the nodes that answered the traffic fills. Redundant work does not count.
#[derive(Default, Serialize)]
pub(super) struct Load {
    pub(super) nodes: usize,
    pub(super) busy: f64,
    pub(super) busiest: Option<(String, f64)>,
}

impl Load {
    /// `seconds` gives a snapshot's demand, and its uptime.
    fn of<S>(nodes: &Minutes<S>, seconds: impl Fn(&S) -> (f64, f64)) -> Self {
        let each = nodes.iter().map(|(name, Minute { now, before })| {
            let (now, before) = (seconds(now), seconds(before));
            (name.clone(), (now.0 - before.0) / (now.1 - before.1))
        });
        let busy = each.clone().fold(0.0, |sum, (_, busy)| sum + busy) / nodes.len().max(1) as f64;
        Self { nodes: nodes.len(), busy, busiest: each.max_by(|a, b| a.1.total_cmp(&b.1)) }
    }
}

impl Traffic {
    pub fn new(
        members: &[Member],
        frontends: &Minutes<FrontendSnapshot>,
        servers: &Minutes<ServerSnapshot>,
    ) -> Self {
        let (mut per_second, mut span_s, mut votes) = (Rates::default(), 0.0, BTreeMap::new());
        let mut slow = BTreeMap::new();
        for Minute { now, before } in frontends.values() {
            per_second.add(before, now);
            span_s = (now.uptime_s - before.uptime_s).max(span_s);
            let has_a_model = !now.agreement.is_empty();
            for server in &now.servers {
                let is_lost = match server.health {
                    Health::Healthy | Health::Slow => false,
                    Health::Out if has_a_model => true,
                    // With no model, every server is out. In a large fleet, one is always silent.
                    Health::Out | Health::Silent => !servers.contains_key(&server.name),
                };
                let vote = |is_for| if is_for { 1 } else { -1 };
                *votes.entry((&server.rack, &server.name)).or_insert(0) += vote(is_lost);
                *slow.entry(server.name.clone()).or_insert(0) +=
                    vote(server.health == Health::Slow);
            }
        }
        let votes = Vec::from_iter(votes);
        slow.retain(|_, votes| *votes > 0);
        let stand_out = 2 * slow.len() < votes.len();
        let lost = votes.iter().filter(|(_, votes)| *votes > 0);
        let racks = votes.chunk_by(|((a, _), _), ((b, _), _)| a == b);
        let lost_racks = racks.filter(|it| it.len() > 1 && it.iter().all(|(_, votes)| *votes > 0));
        let unheard = (members.iter())
            .filter(|it| it.kind == Kind::Frontend && !frontends.contains_key(&it.name));
        Self {
            span_s,
            per_second,
            by_model: shares(frontends, |it| &it.model),
            by_tenant: shares(frontends, |it| &it.tenant),
            servers: Load::of(servers, |it| (it.demand_s, it.uptime_s)),
            frontends: Load::of(frontends, |it| (it.demand_s, it.uptime_s)),
            lost_servers: lost.map(|&((_, name), _)| name.clone()).collect(),
            slow_servers: slow.into_keys().filter(|_| stand_out).collect(),
            lost_racks: lost_racks.map(|rack| rack[0].0).map(|(rack, _)| rack.clone()).collect(),
            unheard_frontends: unheard.map(|member| member.name.clone()).collect(),
            expired: frontends
                .iter()
                .filter(|it| it.1.now.has_expired)
                .map(|it| it.0.clone())
                .collect(),
            had_stalls: frontends
                .values()
                .any(|it| it.now.stats.suspicions > it.before.stats.suspicions),
            timings: Vec::new(),
        }
    }

    pub(super) fn share(&self, per_second: f64) -> f64 {
        if per_second > 0.0 { per_second / self.per_second.queries } else { 0.0 }
    }

    pub(super) fn missed_by(&self, cause: Cause) -> f64 {
        self.share(self.per_second.missed_by.get(cause.name()).copied().unwrap_or(0.0))
    }

    /// The share of queries that were missed, or got a reconstruction, for want of servers.
    pub(super) fn unmet(&self) -> f64 {
        self.missed_by(Cause::NoRoom)
            + self.missed_by(Cause::ServerQueue)
            + self.share(self.per_second.rebuilt_for_room)
    }

    /// A sentence on the model that takes most of the servers' time, if there are several.
    pub(super) fn costliest_model(&self) -> String {
        match &self.by_model[..] {
            [Share { name, of_server_time, .. }, _, ..] if *of_server_time > 0.0 => {
                format!(" `{name}` takes {} of their time.", percent(*of_server_time))
            }
            _ => String::new(),
        }
    }

    pub(super) fn lost(&self) -> String {
        match (names(&self.lost_servers), names(&self.lost_racks)) {
            (servers, racks) if racks.is_empty() => servers,
            (servers, racks) => format!("{servers} (all of {racks})"),
        }
    }

    /// Each cause's name, share and meaning, with the commonest first.
    pub fn causes(&self) -> Vec<(String, f64, &'static str)> {
        let describe = |(name, &rate): (&String, &f64)| {
            (name.clone(), self.share(rate), Cause::named(name).map_or("", meaning))
        };
        let mut causes = Vec::from_iter(self.per_second.missed_by.iter().map(describe));
        causes.sort_by(|a, b| b.1.total_cmp(&a.1));
        causes
    }
}

fn meaning(cause: Cause) -> &'static str {
    match cause {
        Cause::Client => "the client hung up, sent slowly, or was over its share",
        Cause::Socket => "waited for a frontend to read them",
        Cause::Decoding => "took too long to decode",
        Cause::Network => "the network to the servers was full",
        Cause::NoRoom => "no server had room",
        Cause::ServerQueue => "waited too long in a server's queue",
        Cause::SlowModel => "the model took longer than the deadline allows",
        Cause::StalledServer => "their server stalled or was lost",
        Cause::OwnPause => "their frontend was not running",
        Cause::Input => "the request was wrong, or the model fails on it",
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Rates { queries, missed, reconstructed, rebuilt_for_room, .. } = self.per_second;
        match self.span_s {
            0.0 => return Ok(()),
            55.0..62.0 => writeln!(f, "\nin the last minute")?,
            seconds => writeln!(f, "\nin the last {seconds:.0} s")?,
        }
        writeln!(f, "  queries    {queries:.*} a second", usize::from(queries < 10.0))?;
        writeln!(f, "  missed     {}", percent(self.share(missed)))?;
        for (name, share, meaning) in self.causes() {
            writeln!(f, "    {:>7}  {name}: {meaning}", percent(share))?;
        }
        writeln!(f, "  rebuilt    {}", percent(self.share(reconstructed)))?;
        if rebuilt_for_room > 0.0 {
            let share = percent(self.share(rebuilt_for_room));
            writeln!(f, "    {share:>7}  for want of room, which is unmet demand too")?;
        }
        let Rates { background_answered: answered, background_refused: refused, .. } =
            self.per_second;
        if answered + refused > 0.0 {
            writeln!(f, "  background {answered:.1} a second, and {refused:.1} told to retry")?;
        }
        for (kind, load) in [("servers", &self.servers), ("frontends", &self.frontends)] {
            let Some((name, most)) = &load.busiest else { continue };
            write!(f, "  {kind:9}  {:.0}% busy", 100.0 * load.busy)?;
            if most - load.busy > 0.05 {
                write!(f, " on average, but {name} is {:.0}%", 100.0 * most)?;
            }
            writeln!(f)?;
        }
        for (kind, all) in [("model", &self.by_model), ("tenant", &self.by_tenant)] {
            for it in all.iter().take(EXAMPLES).filter(|_| all.len() > 1) {
                let (time, missed) = (percent(it.of_server_time), percent(it.missed / it.queries));
                writeln!(
                    f,
                    "  {kind:9}  {} takes {time} of the servers' time, with {:.1} queries a second and {missed} missed",
                    it.name, it.queries
                )?;
            }
        }
        for timing in &self.timings {
            writeln!(f, "  model      {timing}")?;
        }
        if !self.lost_servers.is_empty() {
            writeln!(f, "  lost       {}", self.lost())?;
        }
        if !self.slow_servers.is_empty() {
            writeln!(f, "  slow       {}", names(&self.slow_servers))?;
        }
        if !self.unheard_frontends.is_empty() {
            writeln!(f, "  left out   {}, for no answer", names(&self.unheard_frontends))?;
        }
        Ok(())
    }
}

/// With two digits that matter, however small it is.
pub(super) fn percent(share: f64) -> String {
    let decimals = if share > 0.0 { (-1.0 - share.log10().floor()).clamp(0.0, 4.0) } else { 0.0 };
    format!("{:.*}%", decimals as usize, 100.0 * share)
}

pub(super) fn names(all: &[String]) -> String {
    let mut all = all.to_vec();
    // So that server-9 comes before server-10.
    all.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
    match all.split_at_checked(EXAMPLES) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => all.join(", "),
    }
}
