//! How a bundle brings a photo of any shape to its model's size.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Resize {
    /// Stretch it to fit
    #[default]
    Squeeze,
    /// Keep its proportions, and take its middle
    Crop,
    /// Keep its proportions, and fill the margins
    Pad,
}

/// Libraries give one name to different filters. A plain name is Pillow's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Interpolation {
    #[default]
    Bilinear,
    Bicubic,
    Lanczos,
    // The pixel under each new one's middle.
    Nearest,
    // `cv2.INTER_LINEAR`, on 8-bit pixels.
    BilinearOpencv,
    // `cv2.INTER_NEAREST`: the pixel under each new one's top left corner.
    NearestOpencv,
}

impl Interpolation {
    /// Whether it widens as a photo shrinks, so that every pixel counts.
    pub fn antialiases(self) -> bool {
        matches!(self, Self::Bilinear | Self::Bicubic | Self::Lanczos)
    }
}

impl fmt::Display for Interpolation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// How the planes of a HEIC or an AVIF become red, green and blue. Release 0.5 overlooks this and
/// asks libheif, so that a fleet can go back with all of its models (journal 3121).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum HeifColours {
    /// As Pillow and pillow-heif make them, by the same arithmetic on every machine. New bundles say this.
    Planes,
    /// As the machine's libheif makes them.
    #[default]
    Libheif,
}

impl HeifColours {
    pub(crate) fn is_unstated(&self) -> bool {
        *self == Self::default()
    }
}

/// Where a crop starts when an odd number of pixels is cut away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Rounding {
    /// At the even one of the two places, as in torchvision and timm.
    #[default]
    Even,
    /// At the first, as in Hugging Face's processors.
    Down,
}

/// All that goes with a [`Resize`] to give the pixels of a model's own pipeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recipe {
    /// The height and width that a photo is squeezed to, covers for a crop, or fits in to be padded.
    /// The model gets the middle of the result.
    pub resize_to: [usize; 2],
    pub interpolation: Interpolation,
    pub rounding: Rounding,
    /// Red, green and blue.
    pub pad_colour: [u8; 3],
}

impl Recipe {
    /// What `resize` means by itself, for a model of this height and width.
    pub fn implied(resize: Resize, sides: [usize; 2]) -> Self {
        Self {
            resize_to: sides.map(|side| if resize == Resize::Crop { side * 8 / 7 } else { side }),
            interpolation: Interpolation::default(),
            rounding: Rounding::default(),
            pad_colour: [0; 3],
        }
    }
}
