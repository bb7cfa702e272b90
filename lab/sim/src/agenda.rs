use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tailcut_core::Time;

/// Future events in order of time, and those at one time in the order that they were added.
///
/// The heap holds only small keys, which keeps it quick with the large fleets' 100,000 entries.
pub struct Agenda<E> {
    order: BinaryHeap<Reverse<(Time, u64, u32)>>,
    events: Vec<Option<E>>,
    vacant: Vec<u32>,
    added: u64,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), events: Vec::new(), vacant: Vec::new(), added: 0 }
    }

    pub fn add(&mut self, at: Time, event: E) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[slot as usize] = Some(event);
        self.added += 1;
        self.order.push(Reverse((at, self.added, slot)));
    }

    pub fn pop(&mut self) -> Option<(Time, E)> {
        let Reverse((at, _, slot)) = self.order.pop()?;
        self.vacant.push(slot);
        Some((at, self.events[slot as usize].take()?))
    }
}
