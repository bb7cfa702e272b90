//! Which processes may be running, and which of them could be serving together unheard.
//!
//! A lease ends alike for a process that is dead and for one that is cut off and serves on, so each
//! also has a [`ProcessRecord`] that outlasts its lease. An answer takes a frontend and a server, and either
//! one enforces [its epoch](crate::records::epoch). So an absent process matters only beside an absent one of
//! the other kind that has a bundle in common with it, and that lost the store at about the same time
//! or had named it as a partner. An absent frontend also needs a [`Quorum`] of such servers.
//!
//! That time is counted in rounds. While any process is newly absent, one frontend begins a new one
//! every [`ROUND`], or less often in a large fleet, and notes the round in which each was first missed. Every process reads the round
//! as it renews its lease. A record goes once its process has ended, or can have no partner.

mod liveness;
mod quorum;
mod record;
mod table;

pub use liveness::{Liveness, LivenessGuard};
pub use quorum::Quorum;
pub use record::ProcessRecord;
pub use table::{
    Process, Processes, ROUND, ROUND_KEY, Round, key_of_end, parse_or_default, read_round, remove,
    with_partners, without_outvoted,
};
