//! IDX, the format of MNIST and its relatives, gzipped or not.

use std::fs;
use std::io::Read;
use std::path::Path;

use anyhow::Result;
use flate2::read::MultiGzDecoder;

use super::{Evidence, Found, Image, Labels, entries, name, unusable};

const GZIP_MAGIC: [u8; 2] = [0x1F, 0x8B];
const UNSIGNED_BYTE: u8 = 0x08;

/// The images and labels of the test set, or `None` if `dir` holds no IDX files.
pub(super) fn open(dir: &Path, classes: Option<usize>) -> Result<Option<Found>> {
    let mut files = entries(dir)?;
    files.retain(|path| name(path).contains("-ubyte"));
    if files.is_empty() {
        return Ok(None);
    }
    let find = |kind: &str| {
        let wanted = |path: &Path, part| name(path).contains(&format!("{part}-{kind}"));
        files.iter().find(|path| ["t10k", "test"].iter().any(|part| wanted(path, part)))
    };
    let Some(path) = find("images") else {
        return Err(unusable(dir, "it has IDX files, but no `t10k-images-idx3-ubyte`"));
    };
    let images = read_images(path)?;
    let labels = find("labels").zip(classes);
    let labels =
        labels.map(|(path, classes)| read_labels(path, images.len(), classes)).transpose()?;
    Ok(Some((
        images,
        labels.map(|classes| Labels { classes, evidence: Evidence::Names, rival: None }),
    )))
}

/// They are of one size, and grey or with interleaved colours.
fn read_images(path: &Path) -> Result<Vec<Image>> {
    let (shape, pixels) = read(path).map_err(|problem| unusable(path, problem))?;
    let (height, width, channels) = match *shape {
        [_, height @ (1..), width @ (1..)] => (height, width, 1),
        [_, height @ (1..), width @ (1..), channels @ (1 | 3)] => {
            (height, width, channels as usize)
        }
        _ => return Err(unusable(path, format!("its shape {shape:?} is not a list of images"))),
    };
    let images = pixels.chunks((height as usize * width as usize).saturating_mul(channels));
    let images = images.flat_map(|pixels| crate::image_of(width, height, channels, pixels.into()));
    Ok(images.map(Image::Pixels).collect())
}

fn read_labels(path: &Path, images: usize, classes: usize) -> Result<Vec<usize>> {
    let fail = |problem| unusable(path, problem);
    let labels: Vec<usize> = read(path).map_err(fail)?.1.into_iter().map(usize::from).collect();
    if labels.len() != images {
        return Err(fail(format!("it has {} labels for {images} images", labels.len())));
    }
    if let Some(label) = labels.iter().find(|&&label| label >= classes) {
        return Err(fail(format!("it has the label {label}, and the model has {classes} classes")));
    }
    Ok(labels)
}

/// A file's shape and values.
fn read(path: &Path) -> Result<(Vec<u32>, Vec<u8>), String> {
    let mut content = fs::read(path).map_err(|error| error.to_string())?;
    if content.starts_with(&GZIP_MAGIC) {
        let packed = std::mem::take(&mut content);
        MultiGzDecoder::new(&*packed).read_to_end(&mut content).map_err(|e| e.to_string())?;
    }
    let [0, 0, UNSIGNED_BYTE, rank, ..] = *content else {
        return Err("it is not an IDX file of unsigned bytes".into());
    };
    let header = 4 + 4 * usize::from(rank);
    let sides = content.get(4..header).ok_or("it ends inside its header")?;
    let shape: Vec<u32> = sides.as_chunks().0.iter().map(|&s| u32::from_be_bytes(s)).collect();
    content.drain(..header);

    let values = shape.iter().try_fold(1_usize, |total, &side| total.checked_mul(side as usize));
    if values != Some(content.len()) {
        return Err(format!("its {} bytes do not fit its shape {shape:?}", content.len()));
    }
    Ok((shape, content))
}
