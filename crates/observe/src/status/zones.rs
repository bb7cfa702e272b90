//! The fleet's zones, and whether it would survive the loss of any one.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tailcut_fleet::{Kind, Report};

/// Beyond this share of their time, the nodes that are left queue for longer than a deadline allows.
const MOST_BUSY: f64 = 0.85;

#[derive(Default, Serialize)]
pub struct Zones {
    pub zones: BTreeMap<String, Zone>,
    /// `None` if no node has a zone.
    pub survives_a_zone: Option<bool>,
}

#[derive(Serialize)]
pub struct Zone {
    servers: usize,
    frontends: usize,
    /// Why the fleet would not survive its loss.
    if_lost: Option<String>,
}

impl Zones {
    /// The servers and the frontends are each `busy` for that share of their time, on average.
    pub fn new(nodes: &[Report], models: &[&str], busy: [f64; 2]) -> Self {
        let mut zones = BTreeMap::new();
        for zone in nodes.iter().map(|node| &node.member.zone).filter(|it| !it.is_empty()) {
            if !zones.contains_key(zone) {
                zones.insert(zone.clone(), Zone::new(zone, nodes, models, busy));
            }
        }
        let survives = zones.values().all(|zone| zone.if_lost.is_none());
        Self { survives_a_zone: (!zones.is_empty()).then_some(survives), zones }
    }
}

impl Zone {
    fn new(name: &str, nodes: &[Report], models: &[&str], busy: [f64; 2]) -> Self {
        let (inside, outside): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|node| node.member.zone == name);
        let count =
            |nodes: &[&Report], kind| nodes.iter().filter(|it| it.member.kind == kind).count();
        let shortage = |kind, plural: &str, busy: f64| {
            let (lost, left) = (count(&inside, kind) as f64, count(&outside, kind) as f64);
            let (demand, needed) = (busy * (lost + left), busy * (lost + left) / MOST_BUSY);
            if lost > 0.0 && left == 0.0 {
                return Some(format!("it has all the {plural}"));
            }
            (needed > left && lost > 0.0).then(|| {
                let (percent, more) = (100.0 * demand / left, (needed - left).ceil());
                format!("the other {plural} would be {percent:.0}% busy; add {more} elsewhere")
            })
        };
        let runs = |nodes: &[&Report], model| nodes.iter().any(|node| node.is_server_of(model));
        let stranded = models.iter().find(|model| runs(&inside, model) && !runs(&outside, model));
        let if_lost = shortage(Kind::Server, "servers", busy[0])
            .or_else(|| shortage(Kind::Frontend, "frontends", busy[1]))
            .or_else(|| Some(format!("it has all the servers of `{}`", stranded?)));
        Self {
            servers: count(&inside, Kind::Server),
            frontends: count(&inside, Kind::Frontend),
            if_lost,
        }
    }
}

impl fmt::Display for Zones {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(survives) = self.survives_a_zone else { return Ok(()) };
        writeln!(f, "\nzones")?;
        for (name, Zone { servers, frontends, .. }) in &self.zones {
            writeln!(f, "  {name}  servers {servers}, frontends {frontends}")?;
        }
        if survives {
            writeln!(f, "  at this load, the fleet would survive the loss of any one")?;
        }
        for (name, why) in
            self.zones.iter().flat_map(|(name, it)| Some((name, it.if_lost.as_ref()?)))
        {
            writeln!(f, "  the fleet would not survive the loss of {name}: {why}")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tailcut_fleet::Member;

    use super::*;

    fn fleet(servers: &str, frontends: &str) -> Vec<Report> {
        let place =
            |member: Member, zone: char| Report::new(Member { zone: zone.into(), ..member });
        let servers = servers.chars().map(|zone| place(Member::server("s", "", ""), zone));
        servers
            .chain(frontends.chars().map(|zone| place(Member::frontend("f", ""), zone)))
            .collect()
    }

    fn reasons(nodes: &[Report], busy: [f64; 2]) -> Vec<String> {
        Zones::new(nodes, &["m"], busy).zones.into_values().flat_map(|it| it.if_lost).collect()
    }

    #[test]
    fn a_zone_may_be_lost_if_the_rest_have_room_and_every_model() {
        let mut even = fleet("aabbcc", "abc");
        assert!(reasons(&even, [0.55, 0.55]).is_empty());
        assert_eq!(reasons(&even, [0.1, 0.6]).len(), 3);
        assert_eq!(
            reasons(&fleet("aaaabc", "abc"), [0.5, 0.0]),
            ["the other servers would be 150% busy; add 2 elsewhere"]
        );
        assert_eq!(reasons(&fleet("ab", "aa"), [0.0; 2]), ["it has all the frontends"]);
        even[2..6]
            .iter_mut()
            .for_each(|it| it.elsewhere = std::sync::Arc::new(["m".into()].into()));
        assert_eq!(reasons(&even, [0.0; 2]), ["it has all the servers of `m`"]);
    }
}
