//! What a decoder really allocates. A header is the sender's word, and not every decoder keeps to a
//! limit that it is given. So the allocator counts, and a decoder that takes too much gets no more
//! of its file.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::io::{self, BufRead, Cursor, Read, Seek, SeekFrom};

thread_local! {
    /// The bytes that this thread has allocated, less those that it has freed. It may wrap.
    static HELD: Cell<usize> = const { Cell::new(0) };
}

/// An allocator that counts for each thread. A process that decodes strangers' photos must use it.
pub struct Metered<A>(pub A);

fn count(allocated: usize, freed: usize) {
    HELD.set(HELD.get().wrapping_add(allocated).wrapping_sub(freed));
}

// SAFETY: every call goes to the inner allocator unchanged, and counting cannot allocate or panic.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl<A: GlobalAlloc> GlobalAlloc for Metered<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 0);
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout.size(), 0);
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size, layout.size());
        unsafe { self.0.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(0, layout.size());
        unsafe { self.0.dealloc(block, layout) }
    }
}

/// How much more the thread that made it may allocate.
#[derive(Clone, Copy)]
pub struct Allowance {
    until: usize,
}

impl Allowance {
    pub fn of(bytes: usize) -> Self {
        Self { until: HELD.get().wrapping_add(bytes) }
    }

    pub fn is_spent(self) -> bool {
        HELD.get().wrapping_sub(self.until).cast_signed() > 0
    }
}

/// A file that can be read no further once an allowance has been spent.
pub struct Rationed<'a> {
    file: Cursor<&'a [u8]>,
    allowance: Allowance,
    pub was_cut_off: bool,
}

impl<'a> Rationed<'a> {
    pub fn new(file: &'a [u8], allowance: Allowance) -> Self {
        Self { file: Cursor::new(file), allowance, was_cut_off: false }
    }

    fn check(&mut self) -> io::Result<()> {
        self.was_cut_off |= self.allowance.is_spent();
        if self.was_cut_off { Err(io::ErrorKind::OutOfMemory.into()) } else { Ok(()) }
    }
}

impl Read for Rationed<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.check()?;
        self.file.read(buffer)
    }
}

impl BufRead for Rationed<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        /// A decoder must come back for more this often.
        const PORTION: usize = 16 << 10;

        self.check()?;
        self.file.fill_buf().map(|rest| &rest[..rest.len().min(PORTION)])
    }

    fn consume(&mut self, bytes: usize) {
        self.file.consume(bytes);
    }
}

impl Seek for Rationed<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.file.seek(to)
    }
}
