//! Which servers a frontend talks to.
//!
//! With a full mesh, each link carries too little traffic to show a server's load or notice its
//! stall. So servers stand on a ring, which is dealt out to the frontends in equal stretches, lap
//! after lap. A frontend takes as many laps as its load needs. The frontends are shuffled for each
//! lap, so each shares its servers with many others, and no set of hot frontends has one stretch to
//! itself. No coordination is needed, as every frontend derives the same ring.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::{RngCore, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::fences::Fences;
use super::machines::{MachineId, Machines};
use crate::Digest;
use crate::point::{ServerId, ServerInfo, stable_hash};

/// The first stretch is at least this long, and every frontend has this many racks if there are.
const FIRST_STRETCH: usize = 8;
/// A zone is taken to have at least one in this many of the frontends.
const MOST_ZONES: usize = 8;

/// The servers that a frontend draws one set of links from.
pub(super) struct Subset {
    ring: Ring,
    /// How many each frontend must use for every server to have two frontends.
    pub covering: usize,
    /// Those that all of its servers are meant to hold.
    pub bundles: Vec<Digest>,
    dealt: Vec<ServerInfo>,
}

impl Subset {
    pub fn size(&self) -> usize {
        self.ring.servers.len()
    }

    /// The first `count` that `frontend` is dealt, or all that there are.
    pub fn deal(&mut self, frontend: &str, count: usize) -> &[ServerInfo] {
        let count = count.min(self.size());
        if self.dealt.len() < count {
            self.dealt = self.ring.dealt_to(frontend, count);
        }
        &self.dealt[..count]
    }
}

/// The fleet's members, with neighbouring servers on different racks wherever that is possible.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Ring {
    servers: Vec<ServerInfo>,
    frontends: Vec<Arc<str>>,
    /// Of the frontends that name one.
    zones: BTreeMap<Arc<str>, Arc<str>>,
    /// Smaller rings, when models are placed on some servers only.
    pools: Vec<Ring>,
    /// All that the frontend has loaded, and so needs servers for.
    pub(super) bundles: Vec<Digest>,
    /// The bundles that are placed on some servers only, each with those servers' names.
    pub(super) homes: Vec<(Digest, BTreeSet<Arc<str>>)>,
    pub(super) fences: Fences,
    pub(super) machines: Machines,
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
        Self { servers, frontends, ..Self::default() }
    }

    /// Divides the fleet into sets of servers that hold the same model. They may overlap.
    pub fn with_pools(self, pools: Vec<Vec<ServerInfo>>) -> Self {
        let pools = pools.into_iter().map(|servers| Self::new(servers, self.frontends.clone()));
        Self { pools: pools.collect(), ..self }
    }

    /// Names each frontend's zone.
    pub fn with_zones(self, zones: BTreeMap<Arc<str>, Arc<str>>) -> Self {
        Self { zones, ..self }
    }

    pub fn with_bundles(self, bundles: Vec<Digest>) -> Self {
        Self { bundles, ..self }
    }

    /// Names the servers on which each of these bundles is placed.
    pub fn with_homes(self, homes: Vec<(Digest, BTreeSet<Arc<str>>)>) -> Self {
        Self { homes, ..self }
    }

    /// They come with the members, so that a new server on a fenced machine never gets a query.
    pub fn with_fences(self, fences: Fences) -> Self {
        Self { fences, ..self }
    }

    pub fn with_machines(self, machines: Vec<(ServerId, String)>) -> Self {
        Self { machines: Machines::new(machines), ..self }
    }

    /// Whether the address is listed for other machines only, so that the fences on it are not this one's.
    pub fn has_moved(&self, (server, machine): &(ServerId, String)) -> bool {
        self.machines.has_moved(*server, MachineId::named(machine))
    }

    pub(crate) fn frontends(&self) -> usize {
        self.frontends.len()
    }

    pub(super) fn servers_per_frontend(&self) -> f32 {
        self.servers.len() as f32 / self.frontends.len().max(1) as f32
    }

    pub(super) fn is_remote(&self, frontend: &str, server: &ServerInfo) -> bool {
        self.zones.get(frontend).is_some_and(|zone| is_outside(server, zone))
    }

    /// A frontend takes servers from each pool, so it reaches every model. Those of its own zone are
    /// dealt among that zone's frontends, and it takes as many again from the other zones.
    pub(super) fn subsets_for(&self, frontend: &str) -> Vec<Subset> {
        let zone = self.zones.get(frontend);
        let is_near = |it: &&Arc<str>| zone.is_none() || self.zones.get(*it) == zone;
        let neighbours = Vec::from_iter(self.frontends.iter().filter(is_near).cloned());
        let pools = if self.pools.is_empty() { std::slice::from_ref(self) } else { &self.pools };
        let mut subsets = Vec::new();
        for pool in pools {
            let (away, home): (Vec<_>, _) = (pool.servers.iter().cloned())
                .partition(|server| zone.is_some_and(|zone| is_outside(server, zone)));
            for (servers, frontends) in [(home, &neighbours), (away, &self.frontends)] {
                // A zone's few frontends have only their own load, however many its servers.
                let sharers = frontends.len().max(self.frontends.len() / MOST_ZONES).max(1);
                let covering = (2 * servers.len()).div_ceil(sharers);
                if !servers.is_empty() {
                    let bundles = self.bundles_on(&servers);
                    let ring = Self { servers, frontends: frontends.clone(), ..Self::default() };
                    subsets.push(Subset { ring, covering, bundles, dealt: Vec::new() });
                }
            }
        }
        subsets
    }

    fn bundles_on(&self, servers: &[ServerInfo]) -> Vec<Digest> {
        let is_elsewhere = |bundle: &Digest| {
            let mut homes = self.homes.iter().filter(|it| it.0 == *bundle);
            homes.any(|(_, names)| servers.iter().any(|it| !names.contains(&it.name)))
        };
        self.bundles.iter().copied().filter(|it| !is_elsewhere(it)).collect()
    }

    pub(crate) fn addresses(&self) -> impl Iterator<Item = &Arc<str>> {
        self.servers.iter().map(|server| &server.address)
    }

    pub(super) fn find(&self, server: ServerId) -> Option<&ServerInfo> {
        self.servers.iter().find(|it| ServerId::of(&it.address) == server)
    }

    /// The first `count` servers that `frontend` should use, in order. It need not be listed yet.
    fn dealt_to(&self, frontend: &str, count: usize) -> Vec<ServerInfo> {
        let (servers, frontends) = (self.servers.len(), self.frontends.len().max(1));
        let (own, others) = (
            stable_hash(frontend),
            Vec::from_iter(self.frontends.iter().map(|it| stable_hash(it))),
        );
        let mut is_dealt = vec![false; servers];
        let mut dealt = Vec::new();
        for lap in 0.. {
            let is_before = |&&other: &&u64| shuffle(other, lap) < shuffle(own, lap);
            let (rank, least) =
                (others.iter().filter(is_before).count(), if lap == 0 { FIRST_STRETCH } else { 1 });
            let (from, to) = (rank * servers / frontends, (rank + 1) * servers / frontends);
            // In place of one that it has already, it takes the next along.
            let onwards = (from..from + servers).map(|place| place % servers);
            let wanted = (to - from).max(least).min(count - dealt.len());
            let mut stretch =
                Vec::from_iter(onwards.clone().filter(|&place| !is_dealt[place]).take(wanted));
            if lap == 0 {
                self.add_racks(&mut stretch, onwards);
                stretch.truncate(count);
            }
            if stretch.is_empty() {
                break;
            }
            for place in stretch {
                is_dealt[place] = true;
                dealt.push(self.servers[place].clone());
            }
        }
        dealt
    }

    /// Beside one large rack, a stretch may have few others. It takes the next server of each.
    fn add_racks(&self, stretch: &mut Vec<usize>, onwards: impl Iterator<Item = usize>) {
        let mut racks = BTreeSet::from_iter(stretch.iter().map(|&place| &self.servers[place].rack));
        let lacking = FIRST_STRETCH.saturating_sub(racks.len());
        stretch
            .extend(onwards.filter(|&place| racks.insert(&self.servers[place].rack)).take(lacking));
    }
}

fn is_outside(server: &ServerInfo, zone: &str) -> bool {
    !server.zone.is_empty() && *server.zone != *zone
}

fn shuffle(name: u64, lap: u64) -> u64 {
    Pcg64Mcg::seed_from_u64(name ^ lap.rotate_right(8)).next_u64()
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
            zone: Default::default(),
        };
        Ring::new(servers.map(server).collect(), (0..200).map(|i| format!("f{i}").into()).collect())
    }

    fn subsets(ring: &Ring) -> Vec<Vec<ServerInfo>> {
        ring.frontends.iter().map(|name| ring.dealt_to(name, 16)).collect()
    }

    #[test]
    fn subsets_share_the_servers_evenly_and_span_racks() {
        let mut users = BTreeMap::new();
        for subset in subsets(&kestrel(0..750)) {
            let mut racks = BTreeMap::new();
            subset.iter().for_each(|server| *racks.entry(server.rack.clone()).or_insert(0) += 1);
            assert!(racks.len() >= 8 && racks.values().all(|&count| count <= 3), "{racks:?}");
            subset.into_iter().for_each(|server| *users.entry(server.name).or_insert(0) += 1);
        }
        assert_eq!(users.len(), 750);
        assert!(users.values().all(|count| (3..=7).contains(count)), "{users:?}");
    }

    #[test]
    fn any_set_of_frontends_reaches_far_more_than_its_share_of_the_servers() {
        let subsets = subsets(&kestrel(0..750));
        for stride in [1, 2, 7] {
            // A tenth of the frontends. Side by side on one lap, they would have an eighth.
            let hot = subsets.iter().step_by(stride).take(20).flatten();
            assert!(hot.map(|server| &server.name).collect::<BTreeSet<_>>().len() > 750 / 3);
        }
    }

    #[test]
    fn a_server_leaving_changes_each_subset_little() {
        let (before, after) = (kestrel(0..750), kestrel((0..750).filter(|&index| index != 77)));
        for (old, new) in subsets(&before).iter().zip(subsets(&after)) {
            assert!(new.iter().filter(|server| !old.contains(server)).count() <= 4);
        }
    }
}
