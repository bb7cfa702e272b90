//! What a PNG's decoder leaves to us: the chunks beside the pixels, and the private kind of iOS apps.

use flate2::Crc;
use image::DynamicImage;
use memchr::memmem;

use crate::file::{bytes_at, png_chunks};
use crate::heif::divided_by_alpha;

/// Nothing in these can change a model's input.
const IGNORED: [&[u8]; 9] =
    [b"bKGD", b"cHRM", b"gAMA", b"hIST", b"iCCP", b"pHYs", b"sBIT", b"sRGB", b"tIME"];
const TEXTS: [&[u8]; 3] = [b"tEXt", b"zTXt", b"iTXt"];
const SIGNS_OF_OTHERS: [&[u8]; 5] = [b"IDAT", b"PLTE", b"eXIf", b"tRNS", b"tiff:Orientation"];
/// The standard's own keywords and ImageMagick's dates.
const PLAIN_KEYWORDS: [&str; 11] = [
    "Title\0",
    "Author\0",
    "Description\0",
    "Copyright\0",
    "Creation Time\0",
    "Software\0",
    "Disclaimer\0",
    "Warning\0",
    "Source\0",
    "Comment\0",
    "date:",
];

/// Whether it has its last chunk, and all that could say which way up it is has its checksum. The
/// decoder checks only the chunks that it needs.
pub fn is_whole(file: &[u8]) -> bool {
    let mut end = 8;
    let is_sound = |(name, content): (&[u8], &[u8])| {
        end += 12 + content.len();
        name == b"IDAT"
            || bytes_at(file, end - 4) == Some(checksum(name, content))
            || is_harmless(name, content)
    };
    png_chunks(file).all(is_sound) && bytes_at(file, end + 4) == Some(*b"IEND")
}

fn checksum(name: &[u8], content: &[u8]) -> [u8; 4] {
    let mut crc = Crc::new();
    [name, content].iter().for_each(|part| crc.update(part));
    crc.sum().to_be_bytes()
}

/// For a chunk that fails its checksum, as editors leave some. It must not be what damage could have
/// made of one that counts, by changing a keyword or by taking that one into its length.
fn is_harmless(name: &[u8], content: &[u8]) -> bool {
    let is_plain_text =
        TEXTS.contains(&name) && PLAIN_KEYWORDS.iter().any(|it| content.starts_with(it.as_bytes()));
    let mut signs = TEXTS.iter().chain(&SIGNS_OF_OTHERS);
    (IGNORED.contains(&name) || is_plain_text)
        && signs.all(|it| memmem::find(content, it).is_none())
}

pub fn is_from_ios(file: &[u8]) -> bool {
    bytes_at(file, 12) == Some(*b"CgBI")
}

/// Such a file has a chunk before its header, and its data lacks zlib's own start and end. The decoder
/// goes by the chunks' checksums, so that end may be any four bytes.
pub fn as_usual(file: &[u8]) -> Vec<u8> {
    let chunk = |name: &[u8], content: &[u8]| {
        [&(content.len() as u32).to_be_bytes(), name, content, &checksum(name, content)].concat()
    };
    let (mut usual, mut at, mut was_data) = (file[..8].to_vec(), 8, false);
    for (name, content) in png_chunks(file).chain([(&b"IEND"[..], &[][..])]) {
        match (std::mem::replace(&mut was_data, name == b"IDAT"), name) {
            (false, b"IDAT") => usual.extend(chunk(b"IDAT", &[0x78, 1])),
            (true, name) if name != b"IDAT" => usual.extend(chunk(b"IDAT", &[0; 4])),
            _ => {}
        }
        let whole = file.get(at..at + 12 + content.len()).unwrap_or_default();
        usual.extend(if name == b"CgBI" { &[] } else { whole });
        at += whole.len();
    }
    usual
}

/// It has blue first, and its colours are multiplied by their alpha. iOS writes no other kinds of pixel.
pub fn with_usual_colours(file: &[u8], mut image: DynamicImage) -> Option<DynamicImage> {
    let (_, header) = png_chunks(file).nth(1)?;
    match (bytes_at(header, 8)?, &mut image) {
        ([8, 2], DynamicImage::ImageRgb8(it)) => it.pixels_mut().for_each(|it| it.0.reverse()),
        ([8, 6], DynamicImage::ImageRgba8(it)) => it.pixels_mut().for_each(|pixel| {
            let [blue, green, red] = divided_by_alpha(&pixel.0);
            pixel.0[..3].copy_from_slice(&[red, green, blue]);
        }),
        _ => return None,
    }
    Some(image)
}
