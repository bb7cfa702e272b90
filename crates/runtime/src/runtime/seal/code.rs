//! Checksums of the code and constants that run a model.
//!
//! An inference uses a small part of the library, and whatever it has used is mapped in. So each
//! page has a checksum, and a reading skips the pages that the kernel says are not.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::{io, ptr};

use rustix::param::page_size;

use super::checksum::{all_match, checksum};

const PAGEMAP: &str = "/proc/self/pagemap";
// Its flags for a page.
const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const OF_FILE: u64 = 1 << 61;

pub struct CodeSeal {
    mappings: Vec<Mapping>,
    pagemap: io::Result<File>,
    /// The pages that inferences were seen to use. Only a reading's length depends on them.
    used: BTreeSet<usize>,
}

struct Mapping {
    span: Range<usize>,
    /// One for each page.
    checksums: Vec<u32>,
}

impl CodeSeal {
    /// Of each file that has code at one of these addresses.
    pub(crate) fn take(addresses: impl Iterator<Item = usize>) -> Self {
        let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let pagemap = File::open(PAGEMAP).inspect_err(|error| {
            tracing::warn!(
                "each answer will wait a millisecond or two for a reading of all of ONNX Runtime's \
                 code, as `{PAGEMAP}` cannot be read: {error}"
            )
        });
        let spans = addresses.flat_map(|it| read_only_spans(&maps, it));
        let checksum = |page| checksum(contents(page));
        let seal = |span| Mapping { checksums: pages(&span).map(checksum).collect(), span };
        Self { mappings: spans.map(seal).collect(), pagemap, used: BTreeSet::new() }
    }

    /// A child has a map of its own, which starts with none of a file's pages.
    pub fn after_fork(&mut self) {
        self.pagemap = File::open(PAGEMAP);
        self.used.iter().for_each(|&page| _ = std::hint::black_box(contents(page)[0]));
        self.unmap_unused_pages();
    }

    /// A reading, which vouches for every inference that ended before it began.
    pub fn is_whole(&self) -> bool {
        self.mappings.iter().all(|Mapping { span, checksums }| {
            let all = pages(span).zip(checksums).zip(self.flags(span));
            let mapped = all.filter(|(_, flags)| flags & (PRESENT | SWAPPED) != 0);
            let mapped = mapped.map(|((page, &sealed), _)| (contents(page), sealed));
            all_match(Vec::from_iter(mapped).iter().copied())
        })
    }

    /// Tells the pages that `run` uses from those that Linux only maps in around them. It never does
    /// that across a change in a mapping's advice, so for this run every other page has another.
    pub fn learn_used_pages(&mut self, run: impl FnOnce()) {
        let unsure = self.unused_pages();
        let odd = unsure.iter().filter(|&page| page / page_size() % 2 == 1);
        odd.for_each(|&page| advise(page..page + page_size(), libc::MADV_RANDOM));
        self.unmap_unused_pages();
        run();
        let back = self.unused_pages();
        self.used.extend(back);
        self.mappings.iter().for_each(|it| advise(it.span.clone(), libc::MADV_NORMAL));
    }

    /// Lets readings skip them. Any that is used after all is mapped in, and so read, again.
    fn unmap_unused_pages(&self) {
        for run in self.unused_pages().chunk_by(|a, b| a + page_size() == *b) {
            advise(run[0]..run[0] + run.len() * page_size(), libc::MADV_DONTNEED);
        }
    }

    /// Those that are mapped in from the file. A private copy, such as a relocated page, must stay.
    fn unused_pages(&self) -> Vec<usize> {
        let all = self.mappings.iter().flat_map(|it| pages(&it.span).zip(self.flags(&it.span)));
        let of_file = all.filter(|(_, flags)| flags & (PRESENT | OF_FILE) == PRESENT | OF_FILE);
        of_file.map(|(page, _)| page).filter(|page| !self.used.contains(page)).collect()
    }

    /// If the kernel does not say, every page counts as mapped in.
    fn flags(&self, span: &Range<usize>) -> Vec<u64> {
        let mut flags = vec![PRESENT; span.len() / page_size()];
        if let Ok(pagemap) = &self.pagemap {
            let offset = span.start / page_size() * size_of::<u64>();
            _ = pagemap.read_exact_at(bytemuck::cast_slice_mut(&mut flags), offset as u64);
        }
        flags
    }
}

fn pages(span: &Range<usize>) -> impl Iterator<Item = usize> + use<> {
    span.clone().step_by(page_size())
}

fn advise(span: Range<usize>, advice: libc::c_int) {
    // SAFETY: they are read-only pages of a file. Any that is unmapped comes back from it unchanged.
    unsafe { libc::madvise(ptr::with_exposed_provenance_mut(span.start), span.len(), advice) };
}

fn contents(page: usize) -> &'static [u8] {
    // SAFETY: it can be read and not written, and the library is never unloaded.
    unsafe { std::slice::from_raw_parts(ptr::with_exposed_provenance(page), page_size()) }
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
