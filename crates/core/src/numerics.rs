//! How far apart the outputs of two sound servers may be.

use crate::protocol::{Class, Update};
use crate::{Code, Role};

/// What a server has declared about its arithmetic.
#[derive(Clone, Copy, Default)]
pub struct Numerics {
    /// Two runs of one input may give other bits.
    pub may_waver: bool,
    /// Its release serves a model with steps though it cannot give the known answers' bits.
    is_loose: bool,
    /// See [`Update::Tolerates`].
    pub tolerance: f32,
}

impl Class {
    /// Frontends of release 0.5 compare outputs only within one id, which their servers make a hash.
    pub const fn new(has_tolerance: bool, is_bit_exact: bool) -> Self {
        Self { id: has_tolerance as u64, is_bit_exact, takes_files: false }
    }
}

impl Numerics {
    pub fn hear<O>(&mut self, update: &Update<O>) {
        match *update {
            Update::Class(Class { id, is_bit_exact, .. }) => {
                (self.may_waver, self.is_loose) = (!is_bit_exact, id > 1)
            }
            Update::Tolerates(distance) if distance.is_finite() => self.tolerance = distance,
            _ => {}
        }
    }

    /// The distance by which its server may differ from another, beyond what [`Code::is_same`] allows.
    pub fn slack(self, code: &impl Code, role: Role) -> f32 {
        if self.is_loose && code.has_steps(role) { f32::INFINITY } else { self.tolerance }
    }

    /// Whether its server could be sound, and give `own` where others give `agreed`.
    pub fn allows<C: Code>(self, code: &C, own: &C::Output, agreed: &C::Output) -> bool {
        code.is_same(Role::Model, own, agreed) || code.distance(own, agreed) <= self.tolerance
    }
}
