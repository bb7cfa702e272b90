//! The inputs that this server has been outvoted on. Each keeps it out until it is acquitted on that one.
//!
//! It keeps the input after that too, since those that bore it out may have been wrong alike.

use std::sync::Arc;

use crate::protocol::Evidence;
use crate::{Digest, Fingerprint};

/// The last place stands for all further charges, under a name that no input has. So only a restart
/// ends those.
const MOST_PER_BUNDLE: usize = 4096;
/// Beyond this, inputs are let go of. Their charges stand, and only their accusers can end them.
const MOST_BYTES: usize = 32 << 20;
/// Past charges have only the bytes that open ones leave.
const MOST_PAST: usize = 64;

#[derive(Default)]
pub struct Charges {
    open: Vec<(Digest, Evidence)>,
    /// Those that it was acquitted on.
    past: Vec<(Digest, Evidence)>,
}

impl Charges {
    pub fn has(&self, bundle: Digest) -> bool {
        self.open.iter().any(|it| it.0 == bundle)
    }

    /// Whether it has been acquitted on every input, and keeps some of them.
    pub fn is_on_parole(&self, bundle: Digest) -> bool {
        !self.has(bundle) && self.past.iter().any(|it| it.0 == bundle)
    }

    pub fn add(&mut self, bundle: Digest, mut evidence: Evidence) {
        self.forget(bundle, evidence.name);
        if evidence.input.len() > Evidence::MOST_BYTES {
            evidence.input = Arc::default();
        }
        if self.open.iter().filter(|it| it.0 == bundle).count() >= MOST_PER_BUNDLE - 1 {
            evidence = Evidence { name: Fingerprint::from_bits(u128::MAX), input: Arc::default() };
            self.forget(bundle, evidence.name);
        }
        self.open.push((bundle, evidence));
        let mut bytes = 0;
        for (_, Evidence { input, .. }) in self.past.iter_mut().chain(&mut self.open).rev() {
            bytes += input.len();
            if bytes > MOST_BYTES {
                *input = Arc::default();
            }
        }
        self.past.retain(|it| !it.1.input.is_empty());
    }

    fn forget(&mut self, bundle: Digest, name: Fingerprint) {
        for list in [&mut self.open, &mut self.past] {
            list.retain(|it| (it.0, it.1.name) != (bundle, name));
        }
    }

    /// Returns whether that was the bundle's last.
    pub fn remove(&mut self, bundle: Digest, name: Fingerprint) -> bool {
        let had = self.has(bundle);
        let ended = self.open.extract_if(.., |it| (it.0, it.1.name) == (bundle, name));
        self.past.extend(ended.filter(|it| !it.1.input.is_empty()));
        self.past.drain(..self.past.len().saturating_sub(MOST_PAST));
        had && !self.has(bundle)
    }

    /// Gives each of the bundle's inputs in turn: those that keep it out, if there are any.
    pub fn next_input(&mut self, bundle: Digest) -> Option<Arc<[u8]>> {
        let list = if self.has(bundle) { &mut self.open } else { &mut self.past };
        let at = list.iter().position(|it| it.0 == bundle && !it.1.input.is_empty())?;
        list[at..].rotate_left(1);
        Some(list.last()?.1.input.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUNDLE: Digest = Digest([1; 32]);

    #[test]
    fn inputs_are_kept_within_bounds_and_a_charge_stands_without_its_input() {
        let mut charges = Charges::default();
        let input: Arc<[u8]> = vec![0; Evidence::MOST_BYTES].into();
        for name in 0..5000u32 {
            charges.add(BUNDLE, Evidence { name: Fingerprint::new(name), input: input.clone() });
        }
        assert_eq!(charges.open.len(), MOST_PER_BUNDLE);
        assert!(charges.open.iter().map(|it| it.1.input.len()).sum::<usize>() <= MOST_BYTES);

        let (mut charges, name) = (Charges::default(), Fingerprint::new(0u8));
        charges.add(BUNDLE, Evidence { name, input: vec![0; Evidence::MOST_BYTES + 1].into() });
        assert!(charges.has(BUNDLE) && charges.next_input(BUNDLE).is_none());
        assert!(charges.remove(BUNDLE, name));
    }

    #[test]
    fn past_charges_are_kept_within_the_same_bounds_and_take_no_room_from_open_ones() {
        for (size, past) in [(1, MOST_PAST), (Evidence::MOST_BYTES, 6)] {
            let (mut charges, input) = (Charges::default(), Arc::<[u8]>::from(vec![0; size]));
            for it in 0..100u32 {
                charges.add(BUNDLE, Evidence { name: Fingerprint::new(it), input: input.clone() });
                if it >= 2 {
                    charges.remove(BUNDLE, Fingerprint::new(it));
                }
            }
            assert!(charges.open.iter().all(|it| it.1.input.len() == size));
            assert_eq!((charges.open.len(), charges.past.len()), (2, past));
        }
    }

    #[test]
    fn acquittals_on_other_inputs_do_not_end_a_charge_that_had_no_room() {
        for others in [MOST_PER_BUNDLE - 2, MOST_PER_BUNDLE] {
            let (mut charges, name) = (Charges::default(), |it| Fingerprint::new(it as u64));
            for it in 0..=others {
                charges.add(BUNDLE, Evidence { name: name(it), input: [0].into() });
            }
            assert!((0..others).all(|it| !charges.remove(BUNDLE, name(it))));
            assert_eq!(charges.remove(BUNDLE, name(others)), others < MOST_PER_BUNDLE);
        }
    }

    #[test]
    #[should_panic(expected = "it cannot appeal")]
    fn known_issue_a_server_can_appeal_on_an_input_of_over_4_mb() {
        let (mut charges, name) = (Charges::default(), Fingerprint::new(0u8));
        charges.add(BUNDLE, Evidence { name, input: vec![0; 4_000_001].into() });
        assert!(charges.next_input(BUNDLE).is_some(), "it cannot appeal");
    }
}
