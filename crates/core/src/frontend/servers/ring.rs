//! Which servers a frontend talks to.
//!
//! With a full mesh, each link carries too little traffic to show a server's load or notice its
//! stall. So servers stand on a ring, frontends are spaced evenly around it, and each keeps to the
//! servers nearest to it. No coordination is needed, as every frontend derives the same ring.

use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerInfo {
    pub name: Arc<str>,
    pub address: Arc<str>,
    pub rack: Arc<str>,
}

/// The fleet's members, with neighbouring servers on different racks wherever that is possible.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Ring {
    servers: Vec<ServerInfo>,
    frontends: Vec<Arc<str>>,
    /// Smaller rings, when models are placed on some servers only.
    pools: Vec<Ring>,
}

impl Ring {
    /// The order of the arguments' items does not matter.
    pub fn new(mut servers: Vec<ServerInfo>, mut frontends: Vec<Arc<str>>) -> Self {
        servers.sort_by(|a, b| a.name.cmp(&b.name));
        frontends.sort();
        let mut racks: BTreeMap<Arc<str>, Vec<ServerInfo>> = BTreeMap::new();
        for server in servers {
            racks.entry(server.rack.clone()).or_default().push(server);
        }

        // Each rack is spread evenly around the ring, a little after the rack before it.
        let rack_count = racks.len() as f64;
        let mut placed = Vec::new();
        for (rack_index, rack) in racks.into_values().enumerate() {
            let (offset, size) = (rack_index as f64 / rack_count, rack.len() as f64);
            let place = |(rank, server)| ((rank as f64 + offset) / size, server);
            placed.extend(rack.into_iter().enumerate().map(place));
        }
        placed.sort_by(|a, b| a.0.total_cmp(&b.0));
        let servers = placed.into_iter().map(|(_, server)| server).collect();
        Self { servers, frontends, pools: Vec::new() }
    }

    /// Divides the fleet into sets of servers that hold the same model. They may overlap.
    pub fn with_pools(self, pools: Vec<Vec<ServerInfo>>) -> Self {
        let pools = pools.into_iter().map(|servers| Self::new(servers, self.frontends.clone()));
        Self { pools: pools.collect(), ..self }
    }

    /// A frontend keeps to the nearest servers of each, so it reaches every model.
    pub(super) fn pools(&self) -> &[Ring] {
        if self.pools.is_empty() { std::slice::from_ref(self) } else { &self.pools }
    }

    pub(crate) fn addresses(&self) -> impl Iterator<Item = &Arc<str>> {
        self.servers.iter().map(|server| &server.address)
    }

    /// How many servers each frontend must use for every server to have two frontends.
    pub(super) fn covering_size(&self) -> usize {
        (2 * self.servers.len()).div_ceil(self.frontends.len().max(1))
    }

    /// Every server once, starting with those nearest to `frontend`, which need not be listed yet.
    pub(super) fn nearest(&self, frontend: &str) -> impl Iterator<Item = &ServerInfo> {
        let count = self.servers.len();
        let rank = self.frontends.partition_point(|name| &**name < frontend);
        let centre = rank * count / self.frontends.len().max(1);
        (0..count).map(move |step| {
            let offset = if step % 2 == 0 { step / 2 } else { count - step.div_ceil(2) };
            &self.servers[(centre + offset) % count]
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn kestrel(servers: impl Iterator<Item = usize>) -> Ring {
        let server = |index: usize| ServerInfo {
            name: format!("s{index}").into(),
            address: format!("s{index}:1").into(),
            rack: format!("r{}", index % 30).into(),
        };
        Ring::new(servers.map(server).collect(), (0..200).map(|i| format!("f{i}").into()).collect())
    }

    fn subsets(ring: &Ring) -> Vec<Vec<&ServerInfo>> {
        ring.frontends.iter().map(|name| ring.nearest(name).take(16).collect()).collect()
    }

    #[test]
    fn subsets_share_the_servers_evenly_and_span_racks() {
        let ring = kestrel(0..750);
        let mut users = BTreeMap::new();
        for subset in subsets(&ring) {
            assert_eq!(subset.iter().map(|server| &server.rack).collect::<BTreeSet<_>>().len(), 16);
            subset.iter().for_each(|server| *users.entry(&server.name).or_insert(0) += 1);
        }
        assert_eq!(users.len(), 750);
        assert!(users.values().all(|count| (4..=5).contains(count)));
    }

    #[test]
    fn a_server_leaving_changes_each_subset_little() {
        let (before, after) = (kestrel(0..750), kestrel((0..750).filter(|&index| index != 77)));
        for (old, new) in subsets(&before).iter().zip(subsets(&after)) {
            assert!(new.iter().filter(|server| !old.contains(server)).count() <= 2);
        }
    }
}
