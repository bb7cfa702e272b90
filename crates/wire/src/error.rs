use std::io;
use std::ops::RangeInclusive;

use tailcut_core::protocol::Version;

/// Why a link ended. None can be recovered from: the frontend connects again.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the peer closed the connection")]
    Closed,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the peer does not speak tailcut's internal protocol; check the address")]
    NotTailcut,
    #[error(
        "the peer speaks wire versions {} to {}, and this node {} to {}; \
         upgrade tailcut one release at a time",
        .0.start().0, .0.end().0, Version::OLDEST.0, Version::NEWEST.0
    )]
    Version(RangeInclusive<Version>),
    #[error("a message was sent before the peer had greeted")]
    NotGreeted,
    #[error("a message of {bytes} bytes is over the limit of {limit}")]
    TooLarge { bytes: usize, limit: usize },
    #[error("a message failed its checksum")]
    Checksum,
    #[error("a message was malformed")]
    Malformed,
    #[error("the peer has left more than {0} bytes unread")]
    Backlog(usize),
}

impl From<bytes::TryGetError> for LinkError {
    fn from(_: bytes::TryGetError) -> Self {
        Self::Malformed
    }
}
