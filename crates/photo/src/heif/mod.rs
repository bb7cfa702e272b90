//! HEIC and AVIF photos, which the system's libheif decodes.
//!
//! Its licence keeps it out of our executable. It is also C++ that reads strangers' bytes, so it runs
//! only in a [child process](crate::apart).

mod boxes;
mod hevc;
mod library;

use bytes::Bytes;
use image::metadata::Orientation;
use tailcut_bundle::manifest::InputSpec;

pub use self::boxes::{coded_length, header};
use self::library::Library;
use super::file::Encoding;
use super::{Fit, PhotoError, damaged};

pub struct Decoder<'a> {
    file: &'a [u8],
    library: Library,
    hevc: Vec<Vec<&'a [u8]>>,
    checker: Option<hevc::Checker>,
}

impl<'a> Decoder<'a> {
    /// Loads the libraries that this file needs.
    pub fn load(file: &'a [u8]) -> Result<Self, PhotoError> {
        let missing = |error: libloading::Error| PhotoError::NeedsLibheif(error.to_string());
        let (library, hevc) = (Library::load().map_err(missing)?, boxes::hevc_images(file));
        let checker = (!hevc.is_empty()).then(hevc::Checker::load).transpose().map_err(missing)?;
        Ok(Self { file, library, hevc, checker })
    }

    pub fn rows(self, specs: &[InputSpec]) -> Result<Vec<Bytes>, PhotoError> {
        let Self { file, library, hevc, checker } = self;
        if boxes::has_hole(file) {
            return Err(damaged("zeros stand in for a part of it"));
        }
        if checker.is_some_and(|it| it.finds_damage(&hevc)) {
            return Err(damaged("its data does not end where its picture does"));
        }
        let image = library.decode(file, header(file)?.encoding == Encoding::Avif)?;
        // The library has turned it upright.
        let size = [image.width(), image.height()];
        let fits = specs.iter().map(|spec| Fit::new(size, 1, Orientation::NoTransforms, spec));
        Ok(Fit::apply_all(&Vec::from_iter(fits), image.into()))
    }
}
