//! A photo's file. It becomes a whole row or an error, also when it is decoded at a reduced size.

#![no_main]

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use peak_alloc::PeakAlloc;
use tailcut_bundle::{Bundle, MANIFEST_FILE, MODEL_FILE, PARITY_FILE, demo_dir};
use tailcut_photo::{Metered};

#[global_allocator]
static ALLOCATOR: Metered<PeakAlloc> = Metered(PeakAlloc);

/// What a photo may hold beyond twice what its header asked for. No file here has over 8 KiB.
const SPARE_BYTES: usize = 4 << 20;

/// The demo's, changed so that even the smallest seeds are reduced. A recipe takes another decoder.
static BUNDLES: LazyLock<[Bundle; 2]> = LazyLock::new(|| ["", RECIPE].map(reducing));
const RECIPE: &str = r#""recipe": {"resize_to": [28, 28], "interpolation": "bicubic",
    "rounding": "even", "pad_colour": [0, 0, 0]},"#;

fn reducing(recipe: &str) -> Bundle {
    let (demo, dir) = (demo_dir().unwrap().join("bundles/1"), tempfile::tempdir().unwrap());
    for file in [MODEL_FILE, PARITY_FILE] {
        fs::copy(demo.join(file), dir.path().join(file)).unwrap();
    }
    let manifest = fs::read_to_string(demo.join(MANIFEST_FILE)).unwrap();
    let manifest = manifest
        .replacen("\"layout\"", &format!("{recipe} \"reduce_to\": 8, \"layout\""), 1)
        .replacen("\"format\": 2", "\"format\": 4", 1);
    fs::write(dir.path().join(MANIFEST_FILE), manifest).unwrap();
    Bundle::open(dir.path()).unwrap()
}

libfuzzer_sys::fuzz_target!(|file: &[u8]| BUNDLES.iter().for_each(|bundle| check(bundle, file)));

fn check(bundle: &Bundle, file: &[u8]) {
    // Slower ones are valid. One that only claims to be quick shows as a hang.
    if let Ok(photo) = tailcut_photo::Photo::of(bundle, file)
        && photo.decoding_time() < Duration::from_millis(1)
    {
        PeakAlloc.reset_peak_usage();
        let most = PeakAlloc.current_usage() + 2 * photo.decoding_memory() + SPARE_BYTES;
        assert!(photo.decode().map_or(true, |row| row.len() == 28 * 28));
        assert!(PeakAlloc.peak_usage() <= most, "it took more memory than its header said");
    }
}
