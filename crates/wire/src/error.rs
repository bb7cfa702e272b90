use std::io;

use crate::{MAX_BACKLOG_BYTES, PROTOCOL_VERSION};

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
        "the peer speaks protocol version {0}, and this node version {PROTOCOL_VERSION}; \
         run the same tailcut release on both"
    )]
    Version(u8),
    #[error("a message of {bytes} bytes is over the limit of {limit}")]
    TooLarge { bytes: usize, limit: usize },
    #[error("a message failed its checksum")]
    Checksum,
    #[error("a message was malformed")]
    Malformed,
    #[error("the peer has left more than {MAX_BACKLOG_BYTES} bytes unread")]
    Backlog,
}

impl From<bytes::TryGetError> for LinkError {
    fn from(_: bytes::TryGetError) -> Self {
        Self::Malformed
    }
}
