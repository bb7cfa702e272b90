//! The allocator that ONNX Runtime takes its tensors from.

use std::alloc::{self, Layout};
use std::ffi::c_void;
use std::mem;
use std::ptr::NonNull;
use std::sync::{Arc, LazyLock};

use ort::AsPointer;
use ort::environment::Environment;
use ort::memory::MemoryInfo;
use ort::sys::{OrtAllocator, OrtMemoryInfo};

use super::{Alloc, Block, Origin, Phase, Throwing, keep, phase, throw_out_of_memory};

/// A block's data is aligned to this, and has as much on either side: before it for the way back to
/// the block, and after it because some kernels read a little too far.
const MARGIN: usize = 64;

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

fn try_take(len: usize) -> Option<*mut c_void> {
    let layout = Layout::from_size_align(len.checked_add(2 * MARGIN)?, MARGIN).ok()?;
    // SAFETY: the layout is not empty, and its margin has room for a pointer and is aligned for one.
    unsafe {
        let is_sealed = phase() != Phase::Idle;
        let start = if is_sealed { alloc::alloc_zeroed(layout) } else { alloc::alloc(layout) };
        let start = NonNull::new(start)?;
        let data = start.add(MARGIN);
        start.cast().write(keep(Block { data, len, origin: Origin::Rust(start, layout) }));
        Some(data.as_ptr().cast())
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
