//! The inputs that this server has been outvoted on. Each keeps it out until it is acquitted on that one.

use std::sync::Arc;

use crate::protocol::Evidence;
use crate::{Digest, Fingerprint};

/// A bundle that has so many is kept out by those, and further ones are not noted.
const MOST_PER_BUNDLE: usize = 256;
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
        if self.0.iter().filter(|it| it.0 == bundle).count() < MOST_PER_BUNDLE {
            self.0.push((bundle, evidence));
        }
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
        for name in 0..1000u32 {
            charges.add(BUNDLE, Evidence { name: Fingerprint::new(name), input: input.clone() });
        }
        assert_eq!(charges.0.len(), MOST_PER_BUNDLE);
        assert!(charges.0.iter().map(|it| it.1.input.len()).sum::<usize>() <= MOST_BYTES);

        let (mut charges, name) = (Charges::default(), Fingerprint::new(0u8));
        charges.add(BUNDLE, Evidence { name, input: vec![0; Evidence::MOST_BYTES + 1].into() });
        assert!(charges.has(BUNDLE) && charges.next_input(BUNDLE).is_none());
        assert!(charges.remove(BUNDLE, name));
    }
}
