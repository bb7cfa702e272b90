//! A manifest, a zero byte, and a parity model. A bundle that opens must also be safe to use.

#![no_main]

use std::fs;
use std::sync::LazyLock;

use bytes::Bytes;
use sha2::{Digest, Sha256};
use tailcut_bundle::{Bundle, Input, MANIFEST_FILE, MODEL_FILE, PARITY_FILE};
use tailcut_core::{Code, Output, Role};
use tempfile::TempDir;

static DIR: LazyLock<TempDir> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join(MODEL_FILE), "").unwrap();
    dir
});

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let mut parts = data.splitn(2, |&byte| byte == 0);
    let (manifest, parity) = (parts.next().unwrap(), parts.next().unwrap_or_default());
    // Mutations would never keep the checksum right.
    let checksum = format!("{:x}", Sha256::digest(parity));
    let manifest = String::from_utf8_lossy(manifest).replace("CHECKSUM", &checksum);
    fs::write(DIR.path().join(MANIFEST_FILE), manifest).unwrap();
    fs::write(DIR.path().join(PARITY_FILE), parity).unwrap();
    if let Ok(bundle) = Bundle::open(DIR.path()) {
        use_every_part(&bundle);
    }
});

fn use_every_part(bundle: &Bundle) {
    let (row_bytes, k) = (bundle.input_bytes(Role::Model), bundle.group_size());
    // Larger ones are valid, and would only slow the fuzzer down.
    if k * row_bytes + bundle.roles().map(|role| bundle.output_values(role)).sum::<usize>() > 1 << 18 {
        return;
    }
    let input = &bundle.manifest().input;
    match tailcut_photo::decode(bundle, include_bytes!("../../demo/photo.jpg")) {
        Ok(photo) => assert_eq!(input.tensor(&photo).len(), row_bytes),
        Err(error) => assert!(input.tensors_only, "{error}"),
    }
    let output = |role| Output::from(vec![0.5; bundle.output_values(role)]);
    for (size, members) in [1, k].into_iter().filter_map(|it| Some((bundle.best_size(it)?, it))) {
        bundle.encode(size, &vec![Input::from(Bytes::from(vec![1; row_bytes])); members]);
        let mut outputs = vec![Some(output(Role::Model)); members];
        outputs[0] = None;
        bundle.decode(size, 0, &output(Role::Parity(size)), &outputs);
    }
}
