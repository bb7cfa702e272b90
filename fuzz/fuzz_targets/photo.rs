//! A photo's file. It becomes a whole row or an error, also when it is decoded at a reduced size.

#![no_main]

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use tailcut_bundle::{Bundle, MANIFEST_FILE, MODEL_FILE, PARITY_FILE, demo_dir};

/// The demo's, changed so that even the smallest seeds are reduced.
static BUNDLE: LazyLock<Bundle> = LazyLock::new(|| {
    let (demo, dir) = (demo_dir().unwrap().join("bundles/1"), tempfile::tempdir().unwrap());
    for file in [MODEL_FILE, PARITY_FILE] {
        fs::copy(demo.join(file), dir.path().join(file)).unwrap();
    }
    let manifest = fs::read_to_string(demo.join(MANIFEST_FILE)).unwrap();
    let manifest = manifest.replacen("\"layout\"", "\"reduce_to\": 8, \"layout\"", 1);
    fs::write(dir.path().join(MANIFEST_FILE), manifest).unwrap();
    Bundle::open(dir.path()).unwrap()
});

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    // Slower ones are valid. One that only claims to be quick shows as a hang, or in memory.
    if let Ok(photo) = BUNDLE.photo(file)
        && photo.decoding_time() < Duration::from_millis(1)
        && let Ok(row) = photo.decode()
    {
        assert_eq!(row.len(), 28 * 28);
    }
});
