//! Which processes must agree to the bit.

use std::fmt;

/// Processes of one numeric class do the same arithmetic. It is read from the processor and the
/// libraries, and never from outputs, or a wrong server would be a class of its own.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct NumericClass {
    #[prost(string, tag = 1)]
    pub description: String,
    /// It adds pairs of int8 products in 16 bits, as x86 does with AVX2 and without VNNI.
    #[prost(bool, tag = 2)]
    pub saturates: bool,
}

impl NumericClass {
    /// The class of those in this one that also have this setting.
    pub fn with(self, setting: impl fmt::Display) -> Self {
        Self { description: format!("{self}; {setting}"), ..self }
    }

    pub fn id(&self) -> u64 {
        let hash = blake3::hash(self.description.as_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer"))
    }
}

impl fmt::Display for NumericClass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.description)
    }
}
