use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Each client draws this many at random. With fewer, some frontends would be drawn far more often
/// than others. An idle connection carries nothing, so more cost only descriptors.
pub const MOST_CONNECTIONS: usize = 64;

/// A place on a circle, which pairs servers with the frontends that can collect from them at once.
///
/// Each frontend keeps links open to the servers nearest to it. So a client need only know the
/// points to choose a collector that has no server to dial.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Point(pub u64);

impl Point {
    pub fn of_frontend(name: &str) -> Self {
        Self::scatter(stable_hash(name))
    }

    /// Names that differ only at the end have hashes that are close. Their points must not be.
    fn scatter(hash: u64) -> Self {
        Self((hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    pub fn distance(self, other: Self) -> u64 {
        self.0.wrapping_sub(other.0).cast_signed().unsigned_abs()
    }
}

/// Stands for a server's address in a receipt, so that a client can neither learn one nor name one
/// outside the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ServerId(pub u64);

impl ServerId {
    pub fn of(address: &str) -> Self {
        Self(stable_hash(address))
    }

    pub fn point(self) -> Point {
        Point::scatter(self.0)
    }
}

/// FNV-1a. Unlike a library's default, it is the same in every process and every release.
pub(crate) fn stable_hash(name: &str) -> u64 {
    name.bytes().fold(0xcbf2_9ce4_8422_2325, |hash, byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
    })
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerInfo {
    pub name: Arc<str>,
    pub address: Arc<str>,
    pub rack: Arc<str>,
    /// Empty if it names none, and so is near to every frontend.
    pub zone: Arc<str>,
}
