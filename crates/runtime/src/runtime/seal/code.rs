//! Checksums of the code and constants that run a model.
//!
//! A job uses a small part of our program and of ONNX Runtime, and whatever it has used is mapped in. So
//! each page has a checksum, and a reading skips the pages that the kernel says are not (journal 3722).

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::{io, ptr};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::param::page_size;

use super::checksum::{Piece, all_match};

const PAGEMAP: &str = "/proc/self/pagemap";
// Its flags for a page.
const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const OF_FILE: u64 = 1 << 61;
/// A page that is seldom used comes in with up to 511 others. They are let go once so many pages have
/// been read, which takes about ten times as long as to find again those that are needed.
const PAGES_PER_TRIM: usize = 1 << 16;

pub struct CodeSeal {
    /// The pages of each mapping. Our own program's come first.
    mappings: Vec<Vec<Piece>>,
    own_mappings: usize,
    /// Those that inferences were seen to use, in order. Only a reading's length depends on them.
    used: Vec<usize>,
}

impl CodeSeal {
    /// A process may take only one.
    pub fn take() -> io::Result<Self> {
        let maps = fs::read_to_string("/proc/self/maps")?;
        let addresses = [Self::take as *const () as usize, ort::api().GetErrorMessage as usize];
        let files = addresses.map(|it| read_only_spans(&maps, it));
        // What the dynamic linker has relocated comes last.
        for (span, _) in files.iter().filter_map(|it| it.last()).filter(|(_, has_code)| !has_code) {
            move_to_a_file(span)?;
        }
        // SAFETY: the library is never unloaded.
        let mapping = |(span, _): &(_, _)| {
            pages(span).map(|page| unsafe { Piece::of(contents(page)) }).collect()
        };
        if let Err(error) = File::open(PAGEMAP) {
            tracing::warn!(
                "each answer will wait a millisecond or two for a reading of all of ONNX Runtime's \
                 code, as `{PAGEMAP}` cannot be read: {error}"
            );
        }
        let mappings = files.iter().flatten().map(mapping).collect();
        Ok(Self { mappings, own_mappings: files[0].len(), used: Vec::new() })
    }

    /// For the process that runs the inferences, since a forked one has a map of its own. It starts with
    /// only the used pages mapped in.
    pub fn into_reader(self) -> CodeReader {
        let (pagemap, sizes) = (File::open(PAGEMAP), File::open("/proc/self/statm"));
        self.used.iter().for_each(|&page| _ = std::hint::black_box(contents(page)[0]));
        self.unmap_unused(&self.mapped_pages(&pagemap).of_file);
        CodeReader {
            seal: self,
            pagemap,
            sizes,
            mapped: Mapped::default(),
            listed_at: None,
            parted: [].into(),
            until_trim: 0,
        }
    }

    #[inline(never)]
    fn unmap_unused(&self, pages: &[usize]) {
        let is_unused = |page: &usize| self.used.binary_search(page).is_err();
        unmap(&Vec::from_iter(pages.iter().copied().filter(is_unused)));
    }

    /// If the kernel does not say, every page counts as mapped in.
    fn mapped_pages(&self, pagemap: &io::Result<File>) -> Mapped {
        let mut mapped = Mapped::default();
        for (number, pages) in self.mappings.iter().enumerate() {
            let mut flags = vec![PRESENT; pages.len()];
            if let Ok(pagemap) = pagemap {
                let offset = pages[0].start / page_size() * size_of::<u64>();
                _ = pagemap.read_exact_at(bytemuck::cast_slice_mut(&mut flags), offset as u64);
            }
            for (&page, flags) in
                pages.iter().zip(flags).filter(|it| it.1 & (PRESENT | SWAPPED) != 0)
            {
                mapped.pages.push(page);
                mapped.own += usize::from(number < self.own_mappings);
                mapped.of_file.extend(
                    (flags & (PRESENT | OF_FILE) == PRESENT | OF_FILE).then_some(page.start),
                );
            }
        }
        mapped
    }
}

#[derive(Default)]
struct Mapped {
    pages: Vec<Piece>,
    /// So many of those are our own program's.
    own: usize,
    /// Only these may be unmapped. The others are private copies, such as a debugger makes.
    of_file: Vec<usize>,
}

pub struct CodeReader {
    seal: CodeSeal,
    pagemap: io::Result<File>,
    sizes: io::Result<File>,
    mapped: Mapped,
    /// The list takes as long to make as to read, so it is kept until these change.
    listed_at: Option<Counts>,
    /// The pages that no longer come in with their neighbours.
    parted: BTreeSet<usize>,
    until_trim: usize,
}

/// A page is mapped in by a fault of this process. If a debugger does it, that shows in the sizes.
#[derive(PartialEq)]
struct Counts {
    faults: libc::c_long,
    sizes: [u8; 96],
}

impl CodeReader {
    /// A reading, which vouches for the job that has just ended.
    pub fn is_whole(&mut self, has_entered_the_runtime: bool) -> bool {
        let counts = self.counts();
        if counts.is_none() || counts != self.listed_at {
            (self.mapped, self.listed_at) = (self.seal.mapped_pages(&self.pagemap), counts);
        }
        let Mapped { pages, own, of_file } = &self.mapped;
        let pages = if has_entered_the_runtime { pages } else { &pages[..*own] };
        let is_whole = all_match(pages);
        if is_whole && self.until_trim == 0 {
            // A loader has yet to learn which are used, and one of them holds this call.
            self.seal.unmap_unused(if self.seal.used.is_empty() { &[] } else { of_file });
            (self.listed_at, self.until_trim) = (None, PAGES_PER_TRIM);
        }
        self.until_trim = self.until_trim.saturating_sub(pages.len());
        is_whole
    }

    /// Linux maps in many pages around each that is used, but never across a change in a mapping's advice.
    /// So new pages get alternating advice, and are unmapped. Those in use come back alone.
    ///
    /// Each change takes a lock that all processes with this library share. So only a loader calls
    /// this, and not in idle time (journal 1620).
    pub fn part_new_pages(&mut self) {
        let mut new = self.seal.mapped_pages(&self.pagemap).of_file;
        new.retain(|&page| self.parted.insert(page));
        let odd = new.iter().filter(|&page| page / page_size() % 2 == 1);
        odd.for_each(|&page| advise(page..page + page_size(), libc::MADV_RANDOM));
        unmap(&new);
        (self.listed_at, self.until_trim) = (None, 0);
    }

    /// Takes the pages that are mapped in for those in use, and joins the mappings again.
    pub fn into_seal(self) -> CodeSeal {
        let mut used = self.seal.mapped_pages(&self.pagemap).of_file;
        used.sort_unstable();
        for pages in &self.seal.mappings {
            advise(pages[0].start..pages[0].start + pages.len() * page_size(), libc::MADV_NORMAL);
        }
        CodeSeal { used, ..self.seal }
    }

    fn counts(&self) -> Option<Counts> {
        let mut sizes = [0; _];
        self.sizes.as_ref().ok()?.read_at(&mut sizes, 0).ok()?;
        // SAFETY: zeros are a valid value, and the call writes only to that.
        let usage = unsafe {
            let mut usage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_SELF, &mut usage);
            usage
        };
        // A sandbox may count none.
        Some(Counts { faults: usage.ru_minflt + usage.ru_majflt, sizes }).filter(|it| it.faults > 0)
    }
}

/// Private pages can never be unmapped, and so would all be in every reading.
fn move_to_a_file(span: &Range<usize>) -> io::Result<()> {
    let file = File::from(memfd_create("relocated", MemfdFlags::CLOEXEC)?);
    pages(span).try_for_each(|page| (&file).write_all(contents(page)))?;
    let (start, flags) =
        (ptr::with_exposed_provenance_mut(span.start), MapFlags::PRIVATE | MapFlags::FIXED);
    // SAFETY: the same bytes take their place at one stroke, and neither can be written.
    unsafe { mmap(start, span.len(), ProtFlags::READ, flags, &file, 0) }?;
    Ok(())
}

fn unmap(pages: &[usize]) {
    for run in pages.chunk_by(|a, b| a + page_size() == *b) {
        advise(run[0]..run[0] + run.len() * page_size(), libc::MADV_DONTNEED);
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

/// Of the file that is mapped at this address, and whether each has code.
fn read_only_spans(maps: &str, address: usize) -> Vec<(Range<usize>, bool)> {
    let mappings = Vec::from_iter(maps.lines().filter_map(|line| {
        let [span, mode, _, device, inode, _, ..] = Vec::from_iter(line.split_whitespace())[..]
        else {
            return None;
        };
        let number = |text| usize::from_str_radix(text, 16).ok();
        let (start, end) = span.split_once('-')?;
        mode.starts_with("r-")
            .then_some(((number(start)?..number(end)?, mode.contains('x')), (device, inode)))
    }));
    let ours = mappings.iter().find(|((span, _), _)| span.contains(&address)).map(|it| it.1);
    mappings.into_iter().filter(|(_, file)| Some(*file) == ours).map(|(span, _)| span).collect()
}
