//! A checksum of a session's weights, as they lie in memory.
//!
//! ONNX Runtime folds, reorders and packs weights as it loads them, and does not say where it puts
//! them. So we give it an allocator of ours: the weights are what it took while loading, and kept.

#![expect(unsafe_code, reason = "`ort` has no safe way to give ONNX Runtime an allocator")]

use std::alloc::{self, Layout};
use std::cell::RefCell;
use std::ffi::c_void;
use std::mem;
use std::ptr::{self, NonNull};
use std::sync::{Arc, LazyLock};

use ort::AsPointer;
use ort::environment::Environment;
use ort::memory::MemoryInfo;
use ort::sys::{OrtAllocator, OrtMemoryInfo};

/// A block's data is aligned to this, and has as much on either side: before it for the way back to
/// the block, and after it because some kernels read a little too far.
const MARGIN: usize = 64;

thread_local! {
    /// What this thread has allocated, while it is loading a session.
    static TAKEN: RefCell<Option<Vec<Arc<Block>>>> = const { RefCell::new(None) };
}

#[derive(Debug, thiserror::Error)]
#[error("its weights have changed in memory")]
pub struct Damaged;

#[derive(Default)]
pub struct Seal(Vec<(Arc<Block>, u32)>);

impl Seal {
    /// Seals whatever `load` leaves in our allocator.
    pub fn over<T>(load: impl FnOnce() -> T) -> (T, Self) {
        TAKEN.set(Some(Vec::new()));
        let loaded = load();
        let kept = TAKEN.take().into_iter().flatten().filter(|it| Arc::strong_count(it) > 1);
        (loaded, Self(kept.map(|block| (block.clone(), block.checksum())).collect()))
    }

    /// Leaves out what the first runs have written to, which is working space and no weight.
    pub fn forget_changed(&mut self) {
        self.0.retain(|(block, checksum)| block.checksum() == *checksum);
    }

    /// The session must not be running.
    pub fn verify(&self) -> Result<(), Damaged> {
        let is_whole = self.0.iter().all(|(block, checksum)| block.checksum() == *checksum);
        if is_whole { Ok(()) } else { Err(Damaged) }
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(block, _)| block.len()).sum()
    }
}

/// ONNX Runtime holds one count of it, and a seal may hold another.
struct Block {
    start: NonNull<u8>,
    layout: Layout,
}

// SAFETY: it owns plain bytes, which we read only while their session is idle.
unsafe impl Send for Block {}
unsafe impl Sync for Block {}

impl Block {
    fn len(&self) -> usize {
        self.layout.size() - 2 * MARGIN
    }

    fn checksum(&self) -> u32 {
        // SAFETY: the range is within the allocation, and a block that gets sealed starts as zeros.
        let data =
            unsafe { std::slice::from_raw_parts(self.start.add(MARGIN).as_ptr(), self.len()) };
        crc32fast::hash(data)
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        // SAFETY: it was allocated with this layout, and nobody holds it any more.
        unsafe { alloc::dealloc(self.start.as_ptr(), self.layout) }
    }
}

/// Only sessions that ask for the environment's allocators will use it.
pub fn register_allocator(environment: &Environment) -> ort::Result<()> {
    // SAFETY: they are called alike, and ONNX Runtime expects an allocator to throw.
    let take = unsafe { mem::transmute::<Throwing, Alloc>(take) };
    let allocator = Box::leak(Box::new(OrtAllocator {
        version: ort::sys::ORT_API_VERSION,
        Alloc: Some(take),
        Free: Some(give_back),
        Info: Some(describe),
        // SAFETY: it differs only in that its pointer is constant.
        Reserve: Some(unsafe { mem::transmute::<Alloc, Reserve>(take) }),
    }));
    // SAFETY: the allocator is never freed, and the status is the call's own.
    unsafe {
        let status = (ort::api().RegisterAllocator)(environment.ptr().cast_mut(), allocator);
        ort::Error::result_from_status(status)
    }
}

type Alloc = unsafe extern "system" fn(*mut OrtAllocator, usize) -> *mut c_void;
type Reserve = unsafe extern "system" fn(*const OrtAllocator, usize) -> *mut c_void;
type Throwing = unsafe extern "system-unwind" fn(*mut OrtAllocator, usize) -> *mut c_void;

extern "system-unwind" fn take(_: *mut OrtAllocator, bytes: usize) -> *mut c_void {
    try_take(bytes).unwrap_or_else(|| throw_out_of_memory())
}

fn try_take(bytes: usize) -> Option<*mut c_void> {
    let layout = Layout::from_size_align(bytes.checked_add(2 * MARGIN)?, MARGIN).ok()?;
    TAKEN.with_borrow_mut(|taken| {
        // SAFETY: the layout is not empty.
        let start = NonNull::new(unsafe {
            if taken.is_some() { alloc::alloc_zeroed(layout) } else { alloc::alloc(layout) }
        })?;
        let block = Arc::new(Block { start, layout });
        taken.iter_mut().for_each(|taken| taken.push(block.clone()));
        // SAFETY: the margin has room for a pointer, and is aligned for one.
        unsafe {
            start.cast().write(Arc::into_raw(block));
            Some(start.add(MARGIN).as_ptr().cast())
        }
    })
}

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

unsafe extern "system" fn give_back(_: *mut OrtAllocator, data: *mut c_void) {
    if !data.is_null() {
        // SAFETY: it came from `take`, which left a count of its block in the margin.
        drop(unsafe { Arc::from_raw(data.byte_sub(MARGIN).cast::<*const Block>().read()) });
    }
}

extern "system" fn describe(_: *const OrtAllocator) -> *const OrtMemoryInfo {
    static CPU: LazyLock<MemoryInfo<'static>> = LazyLock::new(MemoryInfo::default);
    CPU.ptr()
}
