//! The allocator that ONNX Runtime takes its tensors from.

use std::alloc::{self, Layout};
use std::ffi::c_void;
use std::mem;
use std::ops::RangeInclusive;
use std::ptr::NonNull;
use std::sync::{Arc, LazyLock, Mutex};

use ort::AsPointer;
use ort::environment::Environment;
use ort::memory::MemoryInfo;
use ort::sys::{OrtAllocator, OrtMemoryInfo};

use super::{Alloc, Block, Origin, Phase, Throwing, allowance, keep, phase, throw_out_of_memory};

/// A block's data is aligned to this, and has as much on either side: before it for the way back to
/// the block, and after it because some kernels read a little too far.
const MARGIN: usize = 64;
/// Working space of these sizes is kept for the next run. The process's allocator would give it back
/// to the kernel now and then, and that run would wait for thousands of pages.
const REUSED: RangeInclusive<usize> = 256 << 10..=64 << 20;

/// In order of size. A block is free if nothing else holds it.
static WORKING_SPACE: Mutex<Vec<Arc<Block>>> = Mutex::new(Vec::new());

type Reserve = unsafe extern "system" fn(*const OrtAllocator, usize) -> *mut c_void;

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

extern "system-unwind" fn take(_: *mut OrtAllocator, bytes: usize) -> *mut c_void {
    try_take(bytes).unwrap_or_else(|| throw_out_of_memory())
}

/// For the end of a load, whose first runs take many blocks that no later one needs.
pub fn free_working_space() {
    let _freed = mem::take(&mut *WORKING_SPACE.lock().unwrap());
}

pub(super) fn try_take(len: usize) -> Option<*mut c_void> {
    let block = match reuse(len) {
        Some(block) => Arc::into_raw(block),
        None => keep(allocate(len)?),
    };
    // SAFETY: we hold a count of it, and its margin has room for a pointer and is aligned for one.
    unsafe {
        let data = (*block).data;
        data.sub(MARGIN).cast().write(block);
        Some(data.as_ptr().cast())
    }
}

fn reuse(len: usize) -> Option<Arc<Block>> {
    if phase() != Phase::Idle || !REUSED.contains(&len) {
        return None;
    }
    let mut all = WORKING_SPACE.lock().unwrap();
    let is_free = |it: &mut Arc<Block>| Arc::get_mut(it).is_some();
    if let Some(place) = all.iter_mut().position(|it| it.len >= len && is_free(it)) {
        return Some(all[place].clone());
    }
    // So there are never more of them than have been in use at once.
    if let Some(too_small) = all.iter_mut().rposition(is_free) {
        all.remove(too_small);
    }
    let (block, place) = (Arc::new(allocate(len)?), all.partition_point(|it| it.len < len));
    all.insert(place, block.clone());
    Some(block)
}

fn allocate(len: usize) -> Option<Block> {
    let layout = Layout::from_size_align(len.checked_add(2 * MARGIN)?, MARGIN).ok()?;
    // SAFETY: the layout is not empty, and is longer than its margin.
    unsafe {
        let is_sealed = phase() != Phase::Idle;
        let start = if is_sealed { alloc::alloc_zeroed(layout) } else { alloc::alloc(layout) };
        let start = NonNull::new(start)?;
        let page = rustix::param::page_size();
        if !allowance::allows(len, |it| {
            it.step_by(page).for_each(|at| start.add(at).write_volatile(0));
        }) {
            alloc::dealloc(start.as_ptr(), layout);
            return None;
        }
        Some(Block { data: start.add(MARGIN), len, origin: Origin::Rust(start, layout) })
    }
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
