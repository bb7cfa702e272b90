//! Which way up a photo is. A file can say so in several places, and Pillow's choice is ours.

use std::io::Read;

use flate2::read::ZlibDecoder;
use image::metadata::Orientation;

use super::file::{EXIF, Encoding, XMP, bytes_at, jpeg_segments, png_chunks, webp_chunks};
use super::{PhotoError, damaged, png};

/// Those of the texts that may say it.
const PNG_KEYWORDS: [&[u8]; 3] = [b"exif\0", b"Raw profile type exif\0", b"XML:com.adobe.xmp\0"];
/// Pillow refuses a PNG with a longer text.
const MOST_TEXT_BYTES: u64 = 1 << 20;

pub fn of(file: &[u8], encoding: Encoding) -> Result<Orientation, PhotoError> {
    let (exif, xmp) = match encoding {
        Encoding::Jpeg | Encoding::ProgressiveJpeg | Encoding::ArithmeticJpeg => in_jpeg(file),
        Encoding::Png if png::is_whole(file) => in_png(file),
        Encoding::Png => return Err(damaged("it is cut off, or a part fails its checksum")),
        Encoding::Gif | Encoding::Heic | Encoding::Avif => Metadata::default(),
        Encoding::WebP | Encoding::LosslessWebP => in_webp(file),
    };
    let number = from_exif(&exif, &xmp).transpose()?.or_else(|| from_xmp(&xmp));
    let known = number.and_then(|number| Orientation::from_exif(number.try_into().ok()?));
    Ok(known.unwrap_or(Orientation::NoTransforms))
}

/// A file's EXIF and its XMP, each empty if there is none.
type Metadata = (Vec<u8>, Vec<u8>);

fn in_jpeg(file: &[u8]) -> Metadata {
    let after = |start| {
        let segments = jpeg_segments(file).filter(|&(marker, _)| marker == 0xE1);
        segments.filter_map(move |(_, segment)| segment.strip_prefix(start))
    };
    let xmp = after(XMP).last();
    // A second EXIF segment continues the first, and does not replace it.
    (after(EXIF).collect::<Vec<_>>().concat(), xmp.unwrap_or_default().into())
}

fn in_webp(file: &[u8]) -> Metadata {
    let first = |wanted| webp_chunks(file).find(|&(name, _)| name == wanted).unwrap_or_default().1;
    (first(b"EXIF").into(), first(b"XMP ").into())
}

/// The last of each kind counts, even if it comes after the pixels.
fn in_png(file: &[u8]) -> Metadata {
    let [exif_keyword, hex_keyword, xmp_keyword] = PNG_KEYWORDS;
    let exif = png_chunks(file).filter_map(|chunk| match chunk {
        (b"eXIf", exif) => Some(exif),
        (b"tEXt", text) => text.strip_prefix(exif_keyword),
        _ => None,
    });
    // ImageMagick's form: three lines of heading, and then hex.
    let from_hex = |text: Vec<u8>| {
        let lines = text.split(|&byte| byte == b'\n').skip(3).flatten();
        let digits: Vec<_> = lines.filter_map(|&digit| char::from(digit).to_digit(16)).collect();
        digits.as_chunks().0.iter().map(|[high, low]| (high << 4 | low) as u8).collect()
    };
    let exif = exif.last().map(Vec::from);
    let exif = exif.or_else(|| png_text(file, hex_keyword).map(from_hex));
    (exif.unwrap_or_default(), png_text(file, xmp_keyword).unwrap_or_default())
}

fn png_text(file: &[u8], keyword: &[u8]) -> Option<Vec<u8>> {
    let texts = png_chunks(file).filter_map(|(name, chunk)| {
        match (name, chunk.strip_prefix(keyword)?) {
            (b"tEXt", text) => Some((false, text)),
            (b"zTXt", [_method, text @ ..]) => Some((true, text)),
            // A language and a translated keyword come first.
            (b"iTXt", [is_compressed, _method, rest @ ..]) => {
                Some((*is_compressed != 0, rest.splitn(3, |&byte| byte == 0).nth(2)?))
            }
            _ => None,
        }
    });
    let (is_compressed, text) = texts.last()?;
    if !is_compressed {
        return Some(text.into());
    }
    let mut plain = Vec::new();
    ZlibDecoder::new(text).take(MOST_TEXT_BYTES).read_to_end(&mut plain).ok()?;
    Some(plain)
}

/// EXIF is a small TIFF file, whose first table has entries of a tag, a type, a count and a value.
fn from_exif(mut tiff: &[u8], xmp: &[u8]) -> Option<Result<u32, PhotoError>> {
    const ORIENTATION: u16 = 0x112;
    const SHORT: u16 = 3;
    const LONG: u16 = 4;
    const SIGNED_SHORT: u16 = 8;
    const SIGNED_LONG: u16 = 9;
    const UPRIGHT: u32 = 1;

    while let Some(rest) = tiff.strip_prefix(EXIF) {
        tiff = rest;
    }
    if (1..8).contains(&tiff.len()) {
        return Some(Ok(UPRIGHT));
    }
    let (to_short, to_long): (fn(_) -> _, fn(_) -> _) = match tiff.get(..4)? {
        b"II*\0" | b"II\0*" => (u16::from_le_bytes, u32::from_le_bytes),
        b"MM\0*" | b"MM*\0" => (u16::from_be_bytes, u32::from_be_bytes),
        // Pillow gives up at any other start, as at a short one, and does not go on to the XMP.
        _ => return Some(Ok(UPRIGHT)),
    };
    let (short, long) =
        (|at| bytes_at(tiff, at).map(to_short), |at| bytes_at(tiff, at).map(to_long));
    let table = long(4)? as usize;
    let entries = table + 2..table + 2 + 12 * usize::from(short(table)?);
    let entry = entries.clone().step_by(12).find(|&at| short(at) == Some(ORIENTATION))?;
    let number = match (short(entry + 2), long(entry + 4)) {
        (Some(SHORT | SIGNED_SHORT), Some(1)) => short(entry + 8).map(u32::from),
        (Some(LONG | SIGNED_LONG), Some(1)) => long(entry + 8),
        _ => None,
    };
    // Some programs ignore a table that is cut off and go by the XMP, which matters if either asks for a turn.
    let turns = |number: u32| (2..=8).contains(&number);
    let number = number.filter(|&it| {
        entries.end <= tiff.len() || !(turns(it) || from_xmp(xmp).is_some_and(turns))
    });
    Some(number.ok_or(PhotoError::Unsupported(
        "the photo's EXIF orientation is malformed, and programs disagree on which way is up; \
         turn it upright and save it again",
    )))
}

fn from_xmp(xmp: &[u8]) -> Option<u32> {
    const NAME: &[u8] = b"tiff:Orientation";
    (0..xmp.len()).find_map(|at| match xmp[at..].strip_prefix(NAME)? {
        [b'>', digit, ..] | [b'=', b'"', digit, ..] => char::from(*digit).to_digit(10),
        _ => None,
    })
}
