//! One reading of a seal, which other threads may help with.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use super::checksum::all_match;
use super::{Piece, Seal};

/// It vouches for every inference that ended before it was made.
pub struct Reading {
    seal: Arc<Seal>,
    /// The first of the seal's batches that no thread has taken.
    next: AtomicUsize,
    has_passed: Box<[AtomicBool]>,
}

impl Reading {
    pub fn of(seal: Arc<Seal>) -> Self {
        let has_passed = seal.batches.iter().map(|_| false.into()).collect();
        Self { seal, next: 0.into(), has_passed }
    }

    /// How much there is to read.
    pub fn bytes(&self) -> usize {
        self.seal.bytes
    }

    /// Reads until no batch is left to take.
    pub fn help(&self) {
        let taken = std::iter::repeat_with(|| self.next.fetch_add(1, Relaxed));
        for batch in taken.take_while(|&it| it < self.has_passed.len()) {
            self.has_passed[batch].store(self.passes(batch), Release);
        }
    }

    /// It never waits for a helper, which may have lost its core, but reads that one's batch again.
    pub fn finds_no_change(&self) -> bool {
        self.help();
        let mut batches = self.has_passed.iter().enumerate();
        batches.all(|(batch, has_passed)| has_passed.load(Acquire) || self.passes(batch))
    }

    fn passes(&self, batch: usize) -> bool {
        let pieces = &self.seal.pieces[self.seal.batches[batch].clone()];
        all_match(pieces.iter().map(|it| (it.contents(), it.checksum)))
            || !pieces.iter().any(Piece::has_changed)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{PIECE, tensors};
    use super::*;

    #[test]
    fn a_change_is_found_whoever_took_its_batch() {
        let (tensor, seal) = Seal::over(|| tensors::try_take(3 * PIECE + 5).unwrap().cast::<u8>());
        let seal = Arc::new(seal);
        let helpers: [fn(&Reading); 3] =
            [|_| {}, Reading::help, |stalled| stalled.next.store(2, Relaxed)];
        for (place, helper) in
            [0, PIECE, 3 * PIECE + 4].into_iter().flat_map(|it| helpers.map(|h| (it, h)))
        {
            for value in [1, 0] {
                // SAFETY: it lies within the tensor, which is never freed.
                unsafe { tensor.add(place).write(value) };
                let reading = Reading::of(seal.clone());
                helper(&reading);
                assert_eq!(reading.finds_no_change(), value == 0);
            }
        }
    }
}
