//! What a driver hands to a [`Server`](super::Server), and what it gets back.

use std::time::Duration;

use crate::protocol::{DropReason, RanOn, RecheckId, ToFrontend, ToServer};
use crate::{Digest, Role};

/// One connection from a frontend. The driver never reuses an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u64);

/// One inference that is being stopped. The driver never reuses an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StopId(pub u64);

pub enum Event<I, O> {
    Connected(PeerId),
    Disconnected(PeerId),
    Message {
        peer: PeerId,
        message: ToServer<I>,
    },
    /// A lane's inference ended: with the bundle that really ran and its output, or in failure.
    Finished {
        lane: usize,
        result: Result<(Digest, O), DropReason>,
        ran_on: RanOn,
    },
    /// A lane's inference is about to be reported as finished, and would have taken so much longer alone.
    Helped {
        lane: usize,
        saved: Duration,
    },
    /// A lane's inference has computed for several times as long as its model usually does.
    Overran {
        lane: usize,
    },
    /// A lane's inference is about to be reported as cancelled, but may yet hang. Its frontend is told
    /// nothing until it has [`Stopped`](Self::Stopped).
    Stopping {
        lane: usize,
        stop: StopId,
    },
    Stopped {
        stop: StopId,
        has_hung: bool,
    },
    /// So many cores are running the driver's own checks, and are not to be shared.
    Checking(usize),
    /// The bundles that are warm and ready. An empty list drains the server.
    Serving(Vec<Digest>),
    /// Replaces what frontends are told of its rechecks, before each list of its bundles.
    Rechecks(Rechecks),
    /// The driver is awake: for [`Server::next_tick`](super::Server::next_tick), or for other events.
    Tick,
}

/// The bundles that a server does not offer because others have contradicted it.
#[derive(Default)]
pub struct Rechecks {
    pub running: Vec<Digest>,
    pub failed: Vec<(Digest, RecheckId)>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every action is a message")]
pub enum Action<I, O> {
    /// Run this, and report it as [`Event::Finished`].
    Start {
        lane: usize,
        bundle: Digest,
        role: Role,
        input: I,
    },
    /// This lane's job is to use so many lanes from now on. It starts with one.
    Resize {
        lane: usize,
        lanes: u8,
    },
    /// Nobody wants this lane's job any more. A driver that can stop it reports it as
    /// [`Event::Finished`] with [`DropReason::Cancelled`]. Any other lets it run to its end.
    Stop {
        lane: usize,
    },
    Send {
        peer: PeerId,
        message: ToFrontend<O>,
    },
}
