//! Turns the members that a frontend knows into the ring that its core routes by.

use std::collections::{BTreeMap, BTreeSet};

use tailcut_core::Digest;
use tailcut_core::frontend::{Ring, ServerId, ServerInfo};

use super::processors::{Choice, Choices};
use crate::records::{Member, Placement};

#[derive(Clone, Default, PartialEq)]
pub struct Placements {
    /// Of all the models.
    pub all: BTreeSet<Placement>,
    /// Of each loaded bundle that is not held everywhere.
    pub by_bundle: Vec<(Digest, Vec<Placement>)>,
    /// Of each loaded bundle, if its model computes in 8 or 16 bits, and otherwise none.
    pub coarse: Vec<(Digest, Vec<Placement>)>,
}

impl Placements {
    /// Gives each bundle its [kind of processor](super::processors), if it needs one.
    pub fn choose(
        &self,
        choices: &mut Choices,
        (cell, ahead): (&str, &BTreeMap<Digest, Choice>),
        servers: &[Member],
        drained: &[Member],
    ) {
        let last = choices.of_cell(cell);
        for (bundle, own) in &self.coarse {
            let holders = Vec::from_iter(holders(servers, own));
            if let Some(choice) = Choice::new(&holders, own, last.get(bundle), drained) {
                let other = ahead.get(bundle).filter(|it| !it.is_like(&choice));
                let adopted = other.and_then(|it| it.adopted_for(&holders, own));
                choices.set((cell.to_owned(), *bundle), adopted.unwrap_or(choice));
            }
        }
    }
}

fn holders<'a>(servers: &'a [Member], own: &[Placement]) -> impl Iterator<Item = &'a Member> {
    servers.iter().filter(|server| own.iter().any(|it| it.includes(server)))
}

/// This frontend is among the `frontends`, once.
pub fn build(
    servers: &[Member],
    frontends: &[Member],
    placements: &Placements,
    choices: &BTreeMap<Digest, Choice>,
) -> Ring {
    let names = frontends.iter().map(|frontend| (*frontend.name).into());
    let ring = Ring::new(servers.iter().map(server_info).collect(), names.collect());
    let zoned = frontends.iter().filter(|frontend| !frontend.zone.is_empty());
    let ring = ring.with_zones(zoned.map(|it| ((*it.name).into(), (*it.zone).into())).collect());
    let machine = |it: &Member| Some((ServerId::of(&it.address), it.machine.clone()?));
    let ring = ring.with_machines(servers.iter().filter_map(machine).collect());
    let barred = |choice: &Choice| {
        Vec::from_iter(
            servers.iter().filter(|it| choice.bars(it)).map(|it| ServerId::of(&it.address)),
        )
    };
    let known = placements.coarse.iter().map(|it| it.0).chain(choices.keys().copied());
    let unlike = known.map(|bundle| (bundle, choices.get(&bundle).map(barred).unwrap_or_default()));
    let otherwise = Choice::new(&Vec::from_iter(servers), &[], None, &[]);
    let ring =
        ring.with_unlike(unlike.collect(), otherwise.as_ref().map(barred).unwrap_or_default());
    if placements.all.iter().all(Placement::is_everywhere) {
        return ring;
    }
    let pool = |placement: &Placement| {
        servers.iter().filter(|server| placement.includes(server)).map(server_info).collect()
    };
    let home = |(bundle, own): &(Digest, Vec<Placement>)| {
        (*bundle, holders(servers, own).map(|server| (*server.name).into()).collect())
    };
    ring.with_pools(placements.all.iter().map(pool).collect())
        .with_homes(placements.by_bundle.iter().map(home).collect())
}

fn server_info(Member { name, address, rack, zone, .. }: &Member) -> ServerInfo {
    let [name, address, rack, zone] = [name, address, rack, zone].map(|it| it.as_str().into());
    ServerInfo { name, address, rack, zone }
}
