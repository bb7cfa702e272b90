//! Divides a large fleet into cells, so that no frontend has to follow every member.
//!
//! A frontend's name decides its cell. Servers are dealt out in proportion to the cells' frontends,
//! separately for each zone and each set of models, and stay where they are for as long as they can.

use std::collections::{BTreeMap, BTreeSet};

use super::layout::{Layout, hash};
use super::member::{Kind, Member};
use super::settings::Placement;
use crate::store::Entries;

/// Each cell gets this many servers of every sort, even if it must share them with other cells.
const LEAST_SERVERS: usize = 8;
/// They stand on this many racks if there are so many, since a group and its parity each need their own.
const LEAST_RACKS: usize = 8;
/// A zone's servers go where its frontends are, unless it has hardly any.
const OWN_ZONE_WEIGHT: usize = 30;

/// The keys that the cells should have, given those that are `stored`. Each is the cell's prefix and
/// a member's key, and holds what that key does.
pub(crate) fn assign(
    layout: Layout,
    members: &[(&String, &String, Member)],
    placements: &BTreeSet<Placement>,
    stored: &Entries,
) -> Entries {
    let cells = if layout.cells > 1 { layout.cells } else { return Entries::new() };
    let prefixes = Vec::from_iter((0..cells).map(|cell| layout.keys_of(cell)));
    let mut homes = BTreeMap::<&str, Vec<usize>>::new();
    for (cell, prefix) in prefixes.iter().enumerate() {
        let keys = stored.range(prefix.clone()..).map_while(|(key, _)| key.strip_prefix(prefix));
        keys.for_each(|key| homes.entry(key).or_default().push(cell));
    }

    // The prefix alone says that the cell is there, even if it has no member.
    let mut wanted = Entries::from_iter(prefixes.iter().map(|it| (it.clone(), "{}".into())));
    let mut put = |cell: usize, key: &str, json: &String| {
        wanted.insert(format!("{}{key}", prefixes[cell]), json.clone());
    };
    let (mut frontends, mut sorts) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (key, json, member) in members {
        let home = homes.remove(key.as_str()).unwrap_or_default();
        if member.leaving {
            home.into_iter().for_each(|cell| put(cell, key, json));
        } else if let Some(cell) =
            layout.cell_of(&member.name).filter(|_| member.kind == Kind::Frontend)
        {
            put(cell, key, json);
            frontends.push((cell, &member.zone));
        } else {
            let holds = Vec::from_iter(placements.iter().map(|it| it.includes(member)));
            sorts.entry((&member.zone, holds)).or_default().push((key, json, home, &*member.rack));
        }
    }
    for ((zone, _), mut servers) in sorts {
        let mut weights = vec![0; cells];
        for (cell, theirs) in &frontends {
            weights[*cell] += if *theirs == zone { OWN_ZONE_WEIGHT } else { 1 };
        }
        // Neighbours by name are often on one rack.
        servers.sort_by_cached_key(|(key, ..)| hash(key));
        let mut homes = Vec::from_iter(servers.iter().map(|(_, _, home, _)| home.clone()));
        balance(&mut homes, &Vec::from_iter(servers.iter().map(|it| it.3)), &weights);
        for ((key, json, ..), home) in servers.iter().zip(homes) {
            home.into_iter().for_each(|cell| put(cell, key, json));
        }
    }
    wanted
}

/// `homes` has each server's cells, and `racks` its rack. Changes as few as it can, so that each server has
/// one, and each cell has about its share by weight, on enough racks.
fn balance(homes: &mut [Vec<usize>], racks: &[&str], weights: &[usize]) {
    let (servers, total) = (homes.len(), weights.iter().sum::<usize>().max(1));
    let least = LEAST_SERVERS.min(servers);
    let shares = Vec::from_iter(weights.iter().map(|it| (servers * it).div_ceil(total).max(least)));
    let slack = |cell: usize| shares[cell] / 16;
    let mut sizes = vec![0; weights.len()];
    homes.iter().flatten().for_each(|&cell| sizes[cell] += 1);

    // A cell keeps its only server on a rack that it needs, beyond its share if another cell has that too.
    let mut on_racks = count_on_racks(homes, racks, weights.len());
    let is_needed = |own: &BTreeMap<&str, usize>, rack| own.len() <= LEAST_RACKS && own[rack] == 1;
    let mut most = Vec::from_iter((0..weights.len()).map(|cell| shares[cell] + slack(cell)));
    for (home, &rack) in homes.iter().zip(racks).filter(|(home, _)| home.len() > 1) {
        home.iter().for_each(|&cell| most[cell] += usize::from(is_needed(&on_racks[cell], rack)));
    }
    // A cell that has too many first lets go of those that it shares.
    for only_shared in [true, false] {
        for (home, &rack) in homes.iter_mut().zip(racks).filter(|it| it.0.len() > 1 || !only_shared)
        {
            home.retain(|&cell| {
                let stays = sizes[cell] <= most[cell] || is_needed(&on_racks[cell], rack);
                if !stays {
                    sizes[cell] -= 1;
                    on_racks[cell].entry(rack).and_modify(|it| *it -= 1);
                    on_racks[cell].retain(|_, it| *it > 0);
                }
                stays
            });
        }
    }
    for home in homes.iter_mut().filter(|home| home.is_empty()) {
        let cell = (0..sizes.len()).min_by_key(|&cell| (sizes[cell] + 1) * servers / shares[cell]);
        home.extend(cell.inspect(|&cell| sizes[cell] += 1));
    }
    let mut on_racks = count_on_racks(homes, racks, weights.len());
    let least_racks = BTreeSet::from_iter(racks).len().min(LEAST_RACKS);
    for (cell, (mut size, own)) in sizes.into_iter().zip(&mut on_racks).enumerate() {
        while own.len() < least_racks || size < (shares[cell] - 2 * slack(cell)).max(least) {
            let lacks_racks = own.len() < least_racks;
            let others = homes.iter_mut().zip(racks).filter(|(home, _)| !home.contains(&cell));
            let best = others
                .min_by_key(|(home, rack)| (lacks_racks && own.contains_key(*rack), home.len()));
            let Some((home, rack)) = best else { break };
            home.push(cell);
            *own.entry(rack).or_default() += 1;
            size += 1;
        }
    }
}

/// For each cell, how many servers it has on each rack.
fn count_on_racks<'a>(
    homes: &[Vec<usize>],
    racks: &[&'a str],
    cells: usize,
) -> Vec<BTreeMap<&'a str, usize>> {
    let mut counts = vec![BTreeMap::new(); cells];
    for (home, &rack) in homes.iter().zip(racks) {
        home.iter().for_each(|&cell| *counts[cell].entry(rack).or_default() += 1);
    }
    counts
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const LAYOUT: Layout = Layout { nodes: 10_000, frontends: 2000, compact: true, cells: 32 };

    /// In three zones. The first five servers have GPUs.
    fn cells(
        servers: impl Iterator<Item = usize>,
        frontends: Range<usize>,
        old: &Entries,
    ) -> Entries {
        let zoned = |member, i: usize| Member { zone: format!("z{}", i % 3), ..member };
        let rack = |i| if i < 5 { "gpu" } else { "cpu" };
        let servers = servers.map(|i| zoned(Member::server(&format!("s{i}"), "", rack(i)), i));
        let all =
            servers.chain(frontends.map(|i| zoned(Member::frontend(&format!("f{i}"), ""), i)));
        let all = Vec::from_iter(all.map(|it| (it.key(), format!("{} {}", it.zone, it.rack), it)));
        let members = Vec::from_iter(all.iter().map(|(key, json, it)| (key, json, it.clone())));
        let placements = [Placement::default(), Placement(["gpu".into()].into())];
        assign(LAYOUT, &members, &placements.into(), old)
    }

    fn check_balance(keys: &Entries, servers: usize) {
        let names = keys.keys().filter_map(|key| Some(key.split_once("-server-")?.1));
        assert_eq!(BTreeSet::from_iter(names).len(), servers);
        for cell in 0..LAYOUT.cells {
            let prefix = LAYOUT.keys_of(cell);
            let own = Vec::from_iter(keys.iter().filter(|it| it.0.starts_with(&prefix)));
            assert_eq!(own.iter().filter(|it| it.1.ends_with("gpu")).count(), 5);
            for zone in ["z0", "z1", "z2"] {
                let count = |value: String| own.iter().filter(|it| *it.1 == value).count() as f64;
                let ratio = count(format!("{zone} cpu")) / count(format!("{zone} "));
                assert!((3.4..4.6).contains(&ratio), "{ratio} servers for each frontend");
            }
        }
    }

    #[test]
    fn each_cell_has_its_share_of_each_zone_and_can_reach_every_model() {
        let first = cells(0..8000, 0..2000, &Entries::new());
        check_balance(&first, 8000);
        assert_eq!(cells(0..8000, 0..2000, &first), first);
    }

    #[test]
    fn each_cell_has_every_rack_that_a_group_needs_and_then_nothing_moves() {
        let names = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
        for (seed, racks, cells) in (0..600).map(|it| (it, 2 + it % 11, 2 + it % 7)) {
            let draw = |at: usize, below: usize| hash(&format!("{seed} {at}")) as usize % below;
            let (mut homes, mut on) = (Vec::new(), Vec::new());
            for round in 1..5 {
                homes.resize(5 + draw(1000 * round, 80), Vec::new());
                on.extend((on.len()..homes.len()).map(|at| names[draw(at, racks)]));
                on.truncate(homes.len());
                let weights = Vec::from_iter((1..=cells).map(|it| 1 + draw(1000 * round + it, 9)));
                balance(&mut homes, &on, &weights);
                let needed = BTreeSet::from_iter(&on).len().min(8);
                assert!(count_on_racks(&homes, &on, cells).iter().all(|it| it.len() >= needed));
                (0..12).for_each(|_| balance(&mut homes, &on, &weights));
                let settled = homes.clone();
                balance(&mut homes, &on, &weights);
                assert_eq!(homes, settled, "{seed}");
            }
        }
    }

    #[test]
    fn replacing_a_tenth_moves_few_of_the_rest() {
        let first = cells(0..8000, 0..2000, &Entries::new());
        let next = cells((0..5).chain(805..8800), 200..2200, &first);
        check_balance(&next, 8000);
        assert!(next.keys().filter(|key| !first.contains_key(*key)).count() < 1300);
    }
}
