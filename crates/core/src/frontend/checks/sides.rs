//! Which servers differ from which, while no majority has shown who is right.

use crate::frontend::servers::Culprit;

/// A server has a [side](crate::frontend::Verdict::Disputed) in each of its disputes.
#[derive(Default, PartialEq)]
pub struct Sides(pub(super) Vec<(Culprit, u64)>);

impl Sides {
    fn of(&self, culprit: Culprit) -> impl Iterator<Item = u64> {
        self.0.iter().filter(move |it| it.0 == culprit).map(|it| it.1)
    }

    pub fn is_disputed(&self, culprit: Culprit) -> bool {
        self.of(culprit).next().is_some()
    }

    /// Two that took the same side may be wrong alike, so their agreement shows nothing.
    pub fn can_confirm(&self, one: Culprit, other: Culprit) -> bool {
        one != other && self.of(one).all(|side| self.of(other).all(|it| it != side))
    }
}
