//! A checksum of ONNX Runtime's own code and constants, which all models share.

use std::fs;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

const TIMED_READINGS: usize = 3;

pub struct CodeSeal {
    spans: Vec<Range<usize>>,
    checksum: u32,
    /// Of one reading.
    pub cost: Duration,
}

impl CodeSeal {
    /// It is taken on first use, which must follow a model's load. Without `/proc` it is empty.
    pub fn get() -> &'static Self {
        static SEAL: LazyLock<CodeSeal> = LazyLock::new(|| {
            let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
            let spans = read_only_spans(&maps, ort::api().GetErrorMessage as usize);
            let timed = |_| {
                let began = Instant::now();
                let checksum = checksum(&spans);
                (began.elapsed(), checksum)
            };
            let (cost, checksum) = (0..TIMED_READINGS).map(timed).min().unwrap_or_default();
            CodeSeal { spans, checksum, cost }
        });
        &SEAL
    }

    pub fn is_whole(&self) -> bool {
        checksum(&self.spans) == self.checksum
    }
}

fn checksum(spans: &[Range<usize>]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for span in spans {
        let start = std::ptr::with_exposed_provenance(span.start);
        // SAFETY: it can be read and not written, and the library is never unloaded.
        hasher.update(unsafe { std::slice::from_raw_parts(start, span.len()) });
    }
    hasher.finalize()
}

/// Of the file that is mapped at this address.
fn read_only_spans(maps: &str, address: usize) -> Vec<Range<usize>> {
    let mappings = Vec::from_iter(maps.lines().filter_map(|line| {
        let [span, mode, _, device, inode, _, ..] = Vec::from_iter(line.split_whitespace())[..]
        else {
            return None;
        };
        let number = |text| usize::from_str_radix(text, 16).ok();
        let (start, end) = span.split_once('-')?;
        mode.starts_with("r-").then_some((number(start)?..number(end)?, (device, inode)))
    }));
    let ours = mappings.iter().find(|(span, _)| span.contains(&address)).map(|it| it.1);
    mappings.into_iter().filter(|(_, file)| Some(*file) == ours).map(|(span, _)| span).collect()
}
