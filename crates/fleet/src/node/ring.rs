//! Turns the members that a frontend knows into the ring that its core routes by.

use std::collections::BTreeSet;

use tailcut_core::Digest;
use tailcut_core::frontend::{Ring, ServerId, ServerInfo};

use crate::records::{Member, Placement};

#[derive(Clone, Default, PartialEq)]
pub struct Placements {
    /// Of all the models.
    pub all: BTreeSet<Placement>,
    /// Of each loaded bundle.
    pub by_bundle: Vec<(Digest, Vec<Placement>)>,
}

fn holders<'a>(servers: &'a [Member], own: &[Placement]) -> impl Iterator<Item = &'a Member> {
    servers.iter().filter(|server| own.iter().any(|it| it.includes(server)))
}

/// This frontend is among the `frontends`, once.
pub fn build(servers: &[Member], frontends: &[Member], placements: &Placements) -> Ring {
    let names = frontends.iter().map(|frontend| (*frontend.name).into());
    let ring = Ring::new(servers.iter().map(server_info).collect(), names.collect());
    let zoned = frontends.iter().filter(|frontend| !frontend.zone.is_empty());
    let ring = ring.with_zones(zoned.map(|it| ((*it.name).into(), (*it.zone).into())).collect());
    let machine = |it: &Member| Some((ServerId::of(&it.address), it.machine.clone()?));
    let ring = ring.with_machines(servers.iter().filter_map(machine).collect());
    let ring = ring.with_bundles(placements.by_bundle.iter().map(|it| it.0).collect());
    if placements.all.iter().all(Placement::is_everywhere) {
        return ring;
    }
    let pool = |placement: &Placement| {
        servers.iter().filter(|server| placement.includes(server)).map(server_info).collect()
    };
    let home = |(bundle, own): &(Digest, Vec<Placement>)| {
        (*bundle, holders(servers, own).map(|server| (*server.name).into()).collect())
    };
    let placed =
        placements.by_bundle.iter().filter(|it| !it.1.iter().any(Placement::is_everywhere));
    ring.with_pools(placements.all.iter().map(pool).collect())
        .with_homes(placed.map(home).collect())
}

fn server_info(Member { name, address, rack, zone, .. }: &Member) -> ServerInfo {
    let [name, address, rack, zone] = [name, address, rack, zone].map(|it| it.as_str().into());
    ServerInfo { name, address, rack, zone }
}
