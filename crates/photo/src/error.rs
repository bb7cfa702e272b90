//! Why a photo is refused.

use std::io;
use std::time::Duration;

use crate::{MAX_CAMERA_PIXELS, MAX_PIXELS, MAX_SIDE};

#[derive(Debug, thiserror::Error)]
pub enum PhotoError {
    #[error(
        "this version does not know how its model scales pixels; send tensors, or deploy a version \
         with `--mean` and `--std`"
    )]
    TensorsOnly,
    #[error(
        "this is not a JPEG, PNG, WebP or GIF file, nor HEIC or AVIF; convert it to one of those"
    )]
    UnknownFormat,
    #[error(
        "HEIC and AVIF photos need libheif and its codecs on the machine that decodes them ({0}); \
         install Debian's or Ubuntu's `libheif1`, with `libheif-plugin-libde265` and \
         `libheif-plugin-aomdec` if it has those, or send a JPEG"
    )]
    NeedsLibheif(String),
    #[error(
        "this release of libheif cannot read the photo ({0}); upgrade `libheif1`, or send a JPEG"
    )]
    BeyondLibheif(String),
    #[error(
        "libde265 gives wrong colours to this kind of HEIC in 4:4:4; save it in 4:2:0, or send a JPEG"
    )]
    Misread,
    #[error("no process could be run to decode the photo ({0}); retry later")]
    NoProcess(io::Error),
    #[error(
        "the photo's decoder crashed, was killed or ran out of memory ({0}); retry, or send a JPEG"
    )]
    DecoderEnded(std::process::ExitStatus),
    #[error(
        "the photo's decoder hung or was starved of CPU, and was ended after {} s; retry, or send a \
         JPEG",
        .0.as_secs()
    )]
    DecoderHung(Duration),
    /// What the file is, and what to send instead.
    #[error("{0}")]
    Unsupported(&'static str),
    #[error(
        "the photo is {width}x{height}, too large to decode (the limit is {} megapixels, {} for \
         JPEG, HEIC and AVIF, and {MAX_SIDE} a side); shrink it first",
        MAX_PIXELS / 1_000_000, MAX_CAMERA_PIXELS / 1_000_000
    )]
    TooLarge { width: u32, height: u32 },
    #[error(
        "the photo takes more memory or time to decode than any of its size should; save it again"
    )]
    Bomb,
    #[error("the photo is damaged or incomplete: {0}")]
    Damaged(String),
}

impl PhotoError {
    /// Whether another machine, or this one later, may well decode the same file.
    pub fn is_machines_fault(&self) -> bool {
        matches!(self, Self::NeedsLibheif(_) | Self::NoProcess(_) | Self::DecoderHung(_))
    }
}

pub const CUT_OFF: &str = "the file ends before the image does";

pub fn damaged(problem: impl ToString) -> PhotoError {
    PhotoError::Damaged(problem.to_string().trim().to_owned())
}
