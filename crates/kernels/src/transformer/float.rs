//! A float that can be hashed, as every part of a plan must be.

#[derive(Clone, Copy, Hash)]
pub struct Float(u32);

impl Float {
    pub fn new(value: f32) -> Self {
        Self(value.to_bits())
    }

    pub fn get(self) -> f32 {
        f32::from_bits(self.0)
    }
}
