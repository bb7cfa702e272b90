//! A checksum of a session's weights and operators, as they lie in memory.
//!
//! ONNX Runtime folds, reorders and packs weights as it loads them, and does not say where it puts
//! them. So we give it allocators of ours: a model is what it took while loading, and kept. That is
//! all of its `tensors`, and the `objects` that it made while it was building operators. Its other
//! objects, such as threads and caches, change as it runs.

#![expect(unsafe_code, reason = "there is no safe way to give ONNX Runtime an allocator")]

mod checksum;
mod code;
mod objects;
mod reading;
mod tensors;

use std::alloc::{self, Layout};
use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::ffi::c_void;
use std::mem;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::{Arc, Weak};

use anyhow::Result;
use ort::sys::OrtAllocator;

use self::checksum::checksum;
pub use self::code::CodeSeal;
pub use self::reading::Reading;
pub use self::tensors::{free_working_space, register_allocator};

/// What a session logs before and after it builds its operators. It gives no other sign of that.
const OPERATORS_BEGIN: &str = "Saving initialized tensors.";
const OPERATORS_END: &str = "Session successfully initialized.";

const WORD: usize = 8;
/// A long block is cut into pieces of this many bytes, so that threads can share its reading.
const PIECE: usize = 256 << 10;
/// A piece takes about as long to find as this many more bytes take to read.
const SEEK: usize = 1 << 10;

thread_local! {
    /// It has no destructor, so it can be read while its thread ends.
    static PHASE: Cell<Phase> = const { Cell::new(Phase::Idle) };
    /// What this thread has allocated, while it is loading a session.
    static TAKEN: RefCell<Vec<Weak<Block>>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Idle,
    Loading,
    Operators,
}

fn phase() -> Phase {
    PHASE.get()
}

/// Follows the log of the session that this thread is loading, if it is loading one.
pub fn hear(line: &str) {
    match phase() {
        Phase::Loading if line == OPERATORS_BEGIN => PHASE.set(Phase::Operators),
        Phase::Operators if line == OPERATORS_END => PHASE.set(Phase::Loading),
        _ => {}
    }
}

#[derive(Debug, thiserror::Error)]
#[error("its weights have changed in memory")]
pub struct Damaged;

/// A block's size and its first word, which for an operator is the address of its class's methods.
#[derive(PartialEq)]
struct Look(usize, Option<[u8; WORD]>);

/// The words that change in blocks of one look, by their offsets in rising order.
pub struct Mask(Look, Vec<usize>);

#[derive(Default)]
pub struct Seal {
    /// Those of a block are together.
    pieces: Vec<Piece>,
    /// Runs of them that take about as long to read as a whole [`PIECE`].
    batches: Vec<Range<usize>>,
    bytes: usize,
}

#[derive(Clone)]
struct Piece {
    /// Its pieces share one count of the block, so that [`is_in_use`] can tell ONNX Runtime's.
    #[expect(clippy::redundant_allocation, reason = "there are two counts")]
    block: Arc<Arc<Block>>,
    start: usize,
    len: usize,
    checksum: u32,
}

impl Piece {
    /// The block as it is now, without the words at these offsets.
    fn all_of(block: Arc<Block>, masked: &[usize]) -> Vec<Self> {
        let block = Arc::new(block);
        let parts = block.parts(masked).flat_map(|part| part.chunks(PIECE));
        Vec::from_iter(parts.map(|it| Self {
            block: block.clone(),
            start: it.as_ptr().expose_provenance(),
            len: it.len(),
            checksum: checksum(it),
        }))
    }

    fn contents(&self) -> &[u8] {
        // SAFETY: it is a part of the contents of the block, which we hold.
        unsafe { std::slice::from_raw_parts(ptr::with_exposed_provenance(self.start), self.len) }
    }

    fn has_changed(&self) -> bool {
        checksum(self.contents()) != self.checksum && is_in_use(&self.block)
    }
}

impl FromIterator<Piece> for Seal {
    fn from_iter<I: IntoIterator<Item = Piece>>(pieces: I) -> Self {
        let (pieces, mut cost) = (Vec::from_iter(pieces), PIECE);
        let mut batches: Vec<Range<usize>> = Vec::new();
        for (place, piece) in pieces.iter().enumerate() {
            if cost >= PIECE {
                batches.push(place..place);
                cost = 0;
            }
            batches.last_mut().expect("the first piece begins one").end += 1;
            cost += piece.len + SEEK;
        }
        Self { bytes: pieces.iter().map(|it| it.len).sum(), pieces, batches }
    }
}

impl Seal {
    /// Seals whatever `load` leaves in our allocators. Operators count only if we [`hear`] of them.
    pub fn over<T>(load: impl FnOnce() -> T) -> (T, Self) {
        objects::begin_labels();
        PHASE.set(Phase::Loading);
        let loaded = load();
        let has_ended = PHASE.replace(Phase::Idle) == Phase::Loading;
        let is_wanted = |it: &Arc<Block>| has_ended || it.is_tensor();
        let mut kept =
            Vec::from_iter(TAKEN.take().iter().filter_map(Weak::upgrade).filter(is_wanted));
        // A network's largest weights tend to be its last, and so are still in the shared cache.
        kept.sort_by_key(|it| (Reverse(it.len), it.data));
        (loaded, kept.into_iter().flat_map(|block| Piece::all_of(block, &[])).collect())
    }

    /// The pieces of each block.
    fn blocks(&self) -> impl Iterator<Item = (&Arc<Block>, &[Piece])> {
        let blocks = self.pieces.chunk_by(|a, b| Arc::ptr_eq(&a.block, &b.block));
        blocks.map(|pieces| (&*pieces[0].block, pieces))
    }

    /// Leaves out what runs have written to, which is working space and no weight. Returns how
    /// many blocks that is.
    pub fn forget_changed(self: &mut Arc<Self>) -> usize {
        let (changed, kept): (Vec<_>, Vec<_>) = (self.blocks().filter(|it| is_in_use(it.0)))
            .partition(|it| it.1.iter().any(Piece::has_changed));
        let (count, kept) = (changed.len(), kept.into_iter().flat_map(|it| it.1).cloned());
        *self = Arc::new(kept.collect());
        count
    }

    /// The words that every `run` changes, and how their blocks looked before the first.
    pub fn changed_by_each(&self, mut run: impl FnMut() -> Result<()>) -> Result<Vec<Mask>> {
        let blocks = || self.blocks().map(|it| it.0);
        let looks = Vec::from_iter(blocks().map(|it| it.look()));
        // The first two also set up working space.
        run().and_then(|()| run())?;
        let before = Vec::from_iter(blocks().map(|it| it.contents().to_vec()));
        run()?;
        let masks = blocks().zip(before).zip(looks).map(|((block, before), look)| {
            let words = block.contents().chunks(WORD).zip(before.chunks(WORD));
            let changed = words.enumerate().filter(|(_, (now, before))| now != before);
            Mask(look, changed.map(|(place, _)| place * WORD).collect())
        });
        Ok(masks.filter(|Mask(_, words)| !words.is_empty()).collect())
    }

    /// Leaves those words out of the operators that look so. The session must not have run yet.
    pub fn mask_operators(self: &mut Arc<Self>, masks: &[Mask]) {
        let masked = self.blocks().flat_map(|(block, pieces)| {
            match masks.iter().find(|it| !block.is_tensor() && it.0 == block.look()) {
                Some(Mask(_, words)) => Piece::all_of(block.clone(), words),
                None => pieces.to_vec(),
            }
        });
        *self = Arc::new(masked.collect());
    }

    /// The size of each block that has changed. A run that is under way may add some.
    pub fn changes(&self) -> Vec<usize> {
        let changed = self.blocks().filter(|it| it.1.iter().any(Piece::has_changed));
        changed.map(|it| it.0.len).collect()
    }

    pub fn has_operators(&self) -> bool {
        self.blocks().any(|it| !it.0.is_tensor())
    }
}

/// ONNX Runtime holds one count of it until it frees it, and a seal may hold another.
struct Block {
    data: NonNull<u8>,
    len: usize,
    origin: Origin,
}

enum Origin {
    Rust(NonNull<u8>, Layout),
    Malloc,
}

// SAFETY: it owns plain bytes, and a change to them counts only while their session is idle.
unsafe impl Send for Block {}
unsafe impl Sync for Block {}

/// Returns ONNX Runtime's count of a new block.
fn keep(block: Block) -> *const Block {
    let block = Arc::new(block);
    if phase() != Phase::Idle {
        TAKEN.with_borrow_mut(|taken| taken.push(Arc::downgrade(&block)));
    }
    Arc::into_raw(block)
}

fn is_in_use(block: &Arc<Block>) -> bool {
    Arc::strong_count(block) > 1
}

impl Block {
    fn is_tensor(&self) -> bool {
        matches!(self.origin, Origin::Rust(..))
    }

    fn contents(&self) -> &[u8] {
        // SAFETY: the range is within the allocation, and a block that gets sealed starts as zeros.
        unsafe { std::slice::from_raw_parts(self.data.as_ptr(), self.len) }
    }

    /// What lies between the masked words.
    fn parts<'a>(&'a self, masked: &'a [usize]) -> impl Iterator<Item = &'a [u8]> {
        let starts = [0].into_iter().chain(masked.iter().map(|word| self.len.min(word + WORD)));
        starts.zip(masked.iter().chain([&self.len])).map(|(from, &to)| &self.contents()[from..to])
    }

    fn look(&self) -> Look {
        Look(self.len, self.contents().first_chunk().copied())
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        // SAFETY: that is where it came from, and nobody holds it any more.
        unsafe {
            match self.origin {
                Origin::Rust(start, layout) => alloc::dealloc(start.as_ptr(), layout),
                Origin::Malloc => libc::free(self.data.as_ptr().cast()),
            }
        }
    }
}

type Alloc = unsafe extern "system" fn(*mut OrtAllocator, usize) -> *mut c_void;
type Throwing = unsafe extern "system-unwind" fn(*mut OrtAllocator, usize) -> *mut c_void;

/// ONNX Runtime would write through a null pointer, and fails the inference only on a C++ exception.
/// Rust cannot throw one, so we ask its own allocator for more than any machine has.
fn throw_out_of_memory() -> ! {
    let mut own = ptr::null_mut();
    // SAFETY: that allocator is never freed. It is C++, and every frame of ours may be unwound.
    unsafe {
        let _ = (ort::api().GetAllocatorWithDefaultOptions)(&mut own);
        if let Some(alloc) = own.as_ref().and_then(|it| it.Alloc) {
            mem::transmute::<Alloc, Throwing>(alloc)(own, usize::MAX / 4);
        }
    }
    std::process::abort()
}
