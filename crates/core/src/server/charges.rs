//! The inputs that this server has been outvoted on. Each keeps it out until it is acquitted on that one.

use std::sync::Arc;

use crate::protocol::Evidence;
use crate::{Digest, Fingerprint};

/// The last place stands for all further charges, under a name that no input has. So only a restart
/// ends those.
const MOST_PER_BUNDLE: usize = 4096;
/// Beyond this, inputs are let go of. Their charges stand, and only their accusers can end them.
const MOST_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Charges(Vec<(Digest, Evidence)>);

impl Charges {
    pub fn has(&self, bundle: Digest) -> bool {
        self.0.iter().any(|it| it.0 == bundle)
    }

    pub fn add(&mut self, bundle: Digest, mut evidence: Evidence) {
        self.remove(bundle, evidence.name);
        if evidence.input.len() > Evidence::MOST_BYTES {
            evidence.input = Arc::default();
        }
        if self.0.iter().filter(|it| it.0 == bundle).count() >= MOST_PER_BUNDLE - 1 {
            evidence = Evidence { name: Fingerprint::from_bits(u128::MAX), input: Arc::default() };
            self.remove(bundle, evidence.name);
        }
        self.0.push((bundle, evidence));
        let mut bytes = 0;
        for (_, Evidence { input, .. }) in self.0.iter_mut().rev() {
            bytes += input.len();
            if bytes > MOST_BYTES {
                *input = Arc::default();
            }
        }
    }

    /// Returns whether that was the bundle's last.
    pub fn remove(&mut self, bundle: Digest, name: Fingerprint) -> bool {
        let had = self.has(bundle);
        self.0.retain(|it| (it.0, it.1.name) != (bundle, name));
        had && !self.has(bundle)
    }

    /// Gives each of the bundle's inputs in turn.
    pub fn next_input(&mut self, bundle: Digest) -> Option<Arc<[u8]>> {
        let at = self.0.iter().position(|it| it.0 == bundle && !it.1.input.is_empty())?;
        self.0[at..].rotate_left(1);
        Some(self.0.last()?.1.input.clone())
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
        assert_eq!(charges.0.len(), MOST_PER_BUNDLE);
        assert!(charges.0.iter().map(|it| it.1.input.len()).sum::<usize>() <= MOST_BYTES);

        let (mut charges, name) = (Charges::default(), Fingerprint::new(0u8));
        charges.add(BUNDLE, Evidence { name, input: vec![0; Evidence::MOST_BYTES + 1].into() });
        assert!(charges.has(BUNDLE) && charges.next_input(BUNDLE).is_none());
        assert!(charges.remove(BUNDLE, name));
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
