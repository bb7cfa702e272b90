//! How the two ends of a link agree on a version, before either sends a message.
//!
//! ```text
//! server:    "tailcut", its oldest version, then an offer frame with its newest
//! frontend:  "tailcut", the newest version that both speak
//! ```

use std::ops::RangeInclusive;

use tailcut_core::protocol::Version;

use crate::LinkError;

const MAGIC: &[u8] = b"tailcut";
pub const GREETING_BYTES: usize = MAGIC.len() + 1;

/// What follows the version in an offer. No server opens with a real heartbeat.
const OFFER: [u8; 4] = [0, 0, 0, 6];

pub fn greeting(version: Version) -> Vec<u8> {
    [MAGIC, &[version.0]].concat()
}

/// The version that the peer greeted with, once all of its greeting has come.
pub fn read_greeting(received: &[u8]) -> Result<Option<Version>, LinkError> {
    if received.iter().zip(MAGIC).any(|(got, expected)| got != expected) {
        return Err(LinkError::NotTailcut);
    }
    Ok(received.get(MAGIC.len()).copied().map(Version))
}

pub fn offer(newest: Version) -> Vec<u8> {
    [&[newest.0][..], &OFFER].concat()
}

pub fn read_offer(frame: &[u8]) -> Option<Version> {
    frame.split_first().filter(|(_, rest)| *rest == OFFER).map(|(&newest, _)| Version(newest))
}

/// The newest version that both speak.
pub fn choose(
    ours: RangeInclusive<Version>,
    theirs: RangeInclusive<Version>,
) -> Result<Version, LinkError> {
    let newest = *ours.end().min(theirs.end());
    if ours.contains(&newest) && theirs.contains(&newest) {
        Ok(newest)
    } else {
        Err(LinkError::Version(theirs))
    }
}
