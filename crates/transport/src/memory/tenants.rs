//! Gives each tenant its own count of a [`Memory`], so that whoever holds most of it is refused first.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use super::Memory;
use super::account::charge;

/// Beyond this many tenants, those that hold nothing are forgotten.
const REMEMBERED: usize = 1024;

pub struct TenantMemory {
    pub whole: Arc<Memory>,
    /// The limits of those that have a lower one than the whole's.
    shares: HashMap<u64, usize>,
    parts: Mutex<HashMap<u64, Arc<Memory>>>,
}

impl TenantMemory {
    pub fn new(whole: Arc<Memory>, shares: impl IntoIterator<Item = (u64, usize)>) -> Self {
        Self { whole, shares: shares.into_iter().collect(), parts: Mutex::default() }
    }

    /// Where callers are not told apart there is no `tenant`, and nobody to keep room for.
    pub fn of(&self, tenant: Option<u64>) -> Arc<Memory> {
        let Some(tenant) = tenant else { return self.whole.clone() };
        let parts = &mut *self.parts.lock().unwrap();
        if let Some(part) = parts.get(&tenant) {
            return part.clone();
        } else if parts.len() >= REMEMBERED {
            parts.retain(|_, part| Arc::strong_count(part) > 1);
        }
        let limit = self.shares.get(&tenant).copied().unwrap_or(self.whole.limit);
        // It outlasts the connection that first needs it.
        charge(None, || parts.entry(tenant).or_insert(self.whole.part(limit)).clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::{Lease, SMALL_BYTES};

    const MIB: usize = 1 << 20;

    fn take(memory: &TenantMemory, tenant: u64, bytes: usize) -> Option<Lease> {
        let mut lease = memory.of(Some(tenant)).lease();
        lease.grow_to(bytes).ok().map(|()| lease)
    }

    fn fill(memory: &TenantMemory, tenant: u64, each: usize) -> Vec<Lease> {
        std::iter::from_fn(|| take(memory, tenant, each)).collect()
    }

    #[test]
    fn a_tenant_that_takes_all_it_can_in_any_pieces_leaves_room_for_another() {
        for pieces in [[MIB, MIB], [MIB, SMALL_BYTES], [1024, MIB]] {
            let memory = TenantMemory::new(Memory::new(80 * MIB), []);
            let _held = pieces.map(|each| fill(&memory, 1, each));
            assert!(take(&memory, 2, 15 * MIB / 2).is_some());
        }
    }

    #[test]
    fn large_bodies_of_any_tenants_leave_a_quarter_for_the_small_ones_of_each() {
        for first in 0..3 {
            let memory = TenantMemory::new(Memory::new(80 * MIB), []);
            let held = Vec::from_iter((0..9).map(|it| fill(&memory, it, SMALL_BYTES + 1)));
            assert!(memory.whole.held() <= 60 * MIB);
            assert!(fill(&memory, first, SMALL_BYTES).len() * SMALL_BYTES >= 10 * MIB);
            drop(held);
            assert_eq!(fill(&memory, first, MIB).len(), 50);
        }
    }

    #[test]
    fn two_floods_come_to_hold_the_same_whichever_was_first() {
        let memory = TenantMemory::new(Memory::new(80 * MIB), []);
        let (mut first, mut second) = (fill(&memory, 1, MIB), Vec::new());
        assert_eq!(first.len(), 50);
        for _ in 0..60 {
            first.pop();
            first.extend(fill(&memory, 1, MIB));
            second.pop();
            second.extend(fill(&memory, 2, MIB));
        }
        assert!(first.len().abs_diff(second.len()) <= 4, "{} {}", first.len(), second.len());
        assert!(take(&memory, 3, 6 * MIB).is_some());
    }

    #[test]
    fn one_that_holds_little_is_not_refused_for_what_else_fills_the_process() {
        let memory = TenantMemory::new(Memory::within(80 * MIB, None, 320 * MIB), []);
        let _connections = memory.whole.lease_other(320 * MIB).unwrap();
        assert_eq!(fill(&memory, 1, MIB).len(), 10);
        assert!(take(&memory, 2, 4 * MIB).is_some());
    }

    #[test]
    fn only_tenants_that_hold_nothing_are_forgotten() {
        let memory = TenantMemory::new(Memory::new(80 * MIB), []);
        let _held = take(&memory, 0, MIB);
        (1..5000).for_each(|tenant| drop(memory.of(Some(tenant))));
        assert!(memory.parts.lock().unwrap().len() <= REMEMBERED);
        assert_eq!(memory.of(Some(0)).held(), MIB);
    }
}
