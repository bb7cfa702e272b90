use crate::protocol::{Class, Update};
use crate::{Code, Role};

/// What a server has declared about its arithmetic.
#[derive(Clone, Copy, Default)]
pub struct Numerics {
    pub class: Option<Class>,
    /// See [`Update::Tolerates`](crate::protocol::Update::Tolerates).
    pub tolerance: f32,
}

impl Numerics {
    pub fn hear<O>(&mut self, update: &Update<O>) {
        match *update {
            Update::Class(class) => self.class = Some(class),
            Update::Tolerates(distance) => self.tolerance = distance,
            _ => {}
        }
    }

    /// `None` stands for any class, and simulated servers declare none.
    pub fn is_of(self, class: Option<Class>) -> bool {
        self.class.zip(class).is_none_or(|(own, other)| own == other)
    }

    /// Whether its server could be sound, and give `own` where others give `agreed`.
    pub fn allows<C: Code>(self, code: &C, own: &C::Output, agreed: &C::Output) -> bool {
        code.is_same(Role::Model, own, agreed) || code.distance(own, agreed) <= self.tolerance
    }
}
