//! All that every node asks of the store: its [`Registration`], a [`Replica`] of the models, and for a
//! frontend a [`Directory`] of the members. What they cost depends on the fleet's [`Layout`].

mod directory;
mod partners;
mod registration;
mod replica;
mod state;

pub use directory::Directory;
pub use partners::Partners;
pub use registration::{Inputs, JoinState, Registered, Registration};
pub use replica::Replica;
pub use state::Session;

pub use crate::records::{Bundles, Layout};
