//! A checksum of a session's weights and operators, as they lie in memory.
//!
//! ONNX Runtime folds, reorders and packs weights as it loads them, and does not say where it puts
//! them. So we give it allocators of ours: a model is what it took while loading, and kept. That is
//! all of its `tensors`, and the `objects` that it made while it was building operators. Its other
//! objects, such as threads and caches, change as it runs.

#![expect(unsafe_code, reason = "there is no safe way to give ONNX Runtime an allocator")]

pub mod allowance;
mod checksum;
mod code;
mod objects;
mod tensors;

use std::alloc::{self, Layout};
use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::ffi::c_void;
use std::mem;
use std::ptr::{self, NonNull};
use std::sync::{Arc, Weak};

use anyhow::Result;
use ort::sys::OrtAllocator;

use self::checksum::{Piece, all_match};
pub use self::code::{CodeReader, CodeSeal};
pub use self::tensors::{free_working_space, register_allocator};

/// What a session logs before and after it builds its operators. It gives no other sign of that.
const OPERATORS_BEGIN: &str = "Saving initialized tensors.";
const OPERATORS_END: &str = "Session successfully initialized.";

const WORD: usize = 8;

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

/// A block's size and its first word, which for an operator is the address of its class's methods.
#[derive(PartialEq)]
struct Look(usize, Option<[u8; WORD]>);

/// The words that change in blocks of one look, by their offsets in rising order.
pub struct Mask(Look, Vec<usize>);

#[derive(Default)]
pub struct Seal {
    blocks: Vec<Sealed>,
    /// Theirs again, side by side for a quick reading.
    pieces: Vec<Piece>,
    has_masks: bool,
}

struct Sealed {
    block: Arc<Block>,
    pieces: Vec<Piece>,
    masked: Vec<usize>,
}

impl Sealed {
    /// The block as it is now, without the words at these offsets.
    fn new(block: Arc<Block>, masked: &[usize]) -> Self {
        let starts = [0].into_iter().chain(masked.iter().map(|word| block.len.min(word + WORD)));
        let spans = starts.zip(masked.iter().chain([&block.len]));
        // SAFETY: a seal reads only the pieces of blocks that it holds.
        let pieces = spans.map(|(from, &to)| unsafe { Piece::of(&block.contents()[from..to]) });
        Self { pieces: pieces.collect(), masked: masked.into(), block }
    }
}

impl FromIterator<Sealed> for Seal {
    fn from_iter<I: IntoIterator<Item = Sealed>>(blocks: I) -> Self {
        let blocks = Vec::from_iter(blocks);
        let pieces = blocks.iter().flat_map(|it| &it.pieces).copied().collect();
        Self { pieces, has_masks: blocks.iter().any(|it| !it.masked.is_empty()), blocks }
    }
}

impl Seal {
    /// Seals whatever `load` leaves in our allocators. Operators count only if we [`hear`] of them.
    pub fn over<T>(load: impl FnOnce() -> T) -> (T, Self) {
        objects::begin_labels();
        PHASE.set(Phase::Loading);
        let loaded = load();
        allowance::end_load();
        let has_ended = PHASE.replace(Phase::Idle) == Phase::Loading;
        let is_wanted = |it: &Arc<Block>| has_ended || it.is_tensor();
        let mut kept =
            Vec::from_iter(TAKEN.take().iter().filter_map(Weak::upgrade).filter(is_wanted));
        // A network's largest weights tend to be its last, and so are still in the shared cache.
        kept.sort_by_key(|it| (Reverse(it.len), it.data));
        (loaded, kept.into_iter().map(|block| Sealed::new(block, &[])).collect())
    }

    /// The size of each block that has changed while ONNX Runtime holds it. They leave the seal.
    pub fn take_changes(&mut self) -> Vec<usize> {
        if all_match(&self.pieces) {
            return Vec::new();
        }
        let (whole, changed): (Vec<_>, Vec<_>) =
            self.blocks.drain(..).partition(|it| all_match(&it.pieces));
        *self = whole.into_iter().collect();
        changed
            .iter()
            .filter(|it| Arc::strong_count(&it.block) > 1)
            .map(|it| it.block.len)
            .collect()
    }

    pub fn bytes(&self) -> usize {
        self.blocks.iter().map(|it| it.block.len).sum()
    }

    /// The words that every `run` changes, and how their blocks looked before the first.
    pub fn changed_by_each(&self, mut run: impl FnMut() -> Result<()>) -> Result<Vec<Mask>> {
        let blocks = || self.blocks.iter().map(|it| &it.block);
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
    pub fn mask_operators(&mut self, masks: &[Mask]) {
        for sealed in self.blocks.iter_mut().filter(|it| !it.block.is_tensor()) {
            if let Some(Mask(_, words)) = masks.iter().find(|it| it.0 == sealed.block.look()) {
                *sealed = Sealed::new(sealed.block.clone(), words);
            }
        }
        *self = self.blocks.drain(..).collect();
    }

    /// Overwrites the masked word of each operator that has just one, which is its generator's state.
    pub fn fill_masked(&mut self, mut word: impl FnMut() -> u64) {
        for Sealed { block, masked, .. } in self.blocks.iter().take_while(|_| self.has_masks) {
            if let [offset] = masked[..]
                && offset + WORD <= block.len
            {
                // SAFETY: it lies within the block, whose session is idle, and holds a plain number.
                unsafe { block.data.add(offset).cast().write_unaligned(word()) };
            }
        }
    }

    pub fn has_operators(&self) -> bool {
        self.blocks.iter().any(|it| !it.block.is_tensor())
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

impl Block {
    fn is_tensor(&self) -> bool {
        matches!(self.origin, Origin::Rust(..))
    }

    fn contents(&self) -> &[u8] {
        // SAFETY: the range is within the allocation, and a block that gets sealed starts as zeros.
        unsafe { std::slice::from_raw_parts(self.data.as_ptr(), self.len) }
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
                Origin::Rust(start, layout) => {
                    alloc::dealloc(start.as_ptr(), layout);
                    allowance::give_back(self.len);
                }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_is_found_anywhere_in_a_block_and_only_once() {
        let len = (768 << 10) + 5;
        for place in [0, len / 3, len - 1] {
            let (tensor, mut seal) = Seal::over(|| tensors::try_take(len).unwrap().cast::<u8>());
            assert!(seal.take_changes().is_empty());
            // SAFETY: it lies within the tensor, which is never freed.
            unsafe { tensor.add(place).write(1) };
            assert_eq!([seal.take_changes(), seal.take_changes()], [vec![len], vec![]]);
        }
    }
}
