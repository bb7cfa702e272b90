//! How far an output may be from the one that it should be.

use std::fmt;

use tailcut_bundle::{Difference, PROMISED_GAP};
use tailcut_core::Role;

/// Of the largest value. It is what counts for small scores, and for a parity model's.
const USUAL_SHARE: f32 = 0.001;
/// A few steps of a float. A made-up input can drive scores so high that these pass the promised gap.
const LAST_DIGITS: f32 = 2e-6;

#[derive(Clone, Copy)]
pub enum Tolerance {
    /// One core repeats itself bit for bit.
    None,
    Promised,
    /// `--tolerance`.
    Share(f32),
}

impl Tolerance {
    pub fn allows(self, role: Role, Difference { gap, share }: Difference) -> bool {
        match self {
            Self::None => gap == 0.0,
            Self::Promised => share <= USUAL_SHARE && (role.is_parity() || gap <= PROMISED_GAP),
            // No share is wide enough for another label.
            Self::Share(most) => share <= most && gap.is_finite(),
        }
    }

    pub fn allows_for_a_probe(self, role: Role, difference: Difference) -> bool {
        self.allows(role, difference)
            || matches!(self, Self::Promised) && difference.share <= LAST_DIGITS
    }

    /// Whether two servers with this tolerance could be this far apart.
    pub fn explains(self, distance: f32) -> bool {
        self.between_servers().is_some_and(|most| distance <= most)
    }

    pub fn between_servers(self) -> Option<f32> {
        if let Self::Share(most) = self { Some(2.0 * most) } else { None }
    }
}

/// Says how far off an output is.
pub struct Off(pub Difference);

impl fmt::Display for Off {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Difference { gap: f64::INFINITY, .. } => write!(f, "off by a label or a shape"),
            Difference { gap, share } => {
                write!(f, "off by {gap:.1e}, which is {share:.1e} of the largest value")
            }
        }
    }
}
