//! The machine that each server runs on. One machine's servers go wrong together, so they are no
//! evidence for each other.

use rustc_hash::FxHashMap;

use crate::point::{ServerId, stable_hash};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct MachineId(pub u64);

impl MachineId {
    pub fn named(name: &str) -> Self {
        Self(stable_hash(name))
    }
}

/// An address that has passed to another machine is listed for both, until the old lease ends.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Machines(FxHashMap<ServerId, Vec<MachineId>>);

impl Machines {
    pub fn new(listed: Vec<(ServerId, String)>) -> Self {
        let mut machines = Self::default();
        for (server, name) in listed {
            machines.0.entry(server).or_default().push(MachineId::named(&name));
        }
        machines
    }

    fn at(&self, server: ServerId) -> &[MachineId] {
        self.0.get(&server).map_or(&[], Vec::as_slice)
    }

    /// Whether the address is listed for several, so that we cannot tell which of them answers there.
    pub fn is_contested(&self, server: ServerId) -> bool {
        self.at(server).windows(2).any(|pair| pair[0] != pair[1])
    }

    pub fn listed(&self, server: ServerId) -> Option<MachineId> {
        self.at(server).first().copied().filter(|_| !self.is_contested(server))
    }

    /// A server whose machine is not known counts as one of its own.
    pub fn of(&self, server: ServerId) -> MachineId {
        self.listed(server).unwrap_or(MachineId(server.0))
    }

    /// Whether the address is listed for other machines only.
    pub fn has_moved(&self, server: ServerId, from: MachineId) -> bool {
        !self.at(server).is_empty() && !self.at(server).contains(&from)
    }
}
