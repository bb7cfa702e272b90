//! All that every node asks of the store: its [`Registration`], a [`Mirror`] of the models, and for a
//! frontend a [`Directory`] of the members. What they cost depends on the fleet's [`Layout`].

mod directory;
mod link;
mod mirror;
mod partners;
mod registration;

pub use directory::Directory;
pub use link::Session;
pub use mirror::Mirror;
pub use partners::Partners;
pub use registration::{Inputs, Registered, Registration, Standing};

pub use crate::epoch::Bundles;
pub use crate::layout::Layout;
