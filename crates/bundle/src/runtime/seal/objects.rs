//! C++'s `operator new` and `operator delete`, which any program may replace.
//!
//! An operator keeps its attributes, and the tables and trees that it builds, in memory from these.
//! They take it from `malloc` as the usual ones do, so the two kinds can free each other's.

use std::ffi::c_void;
use std::ptr::NonNull;
use std::sync::Arc;

use super::{Block, Origin, Phase, keep, phase, throw_out_of_memory};

/// It ends each allocation, where `malloc` says that its end is.
#[repr(C)]
struct Label {
    /// [`mark`] of the allocation, if it is a block. One that `new` did not make has anything here.
    mark: usize,
    block: *const Block,
}

fn mark(data: NonNull<u8>) -> usize {
    data.addr().get() ^ 0xa5c3_96e1_7b2d_4f08
}

/// `data` must be live, and from `malloc`.
unsafe fn label_of(data: NonNull<u8>) -> Option<NonNull<Label>> {
    // SAFETY: all of the usable size is the caller's to use.
    unsafe {
        let size = libc::malloc_usable_size(data.as_ptr().cast());
        Some(data.add(size.checked_sub(size_of::<Label>())?).cast())
    }
}

#[unsafe(export_name = "_Znwm")]
extern "C-unwind" fn new(bytes: usize) -> *mut c_void {
    try_new(bytes).unwrap_or_else(|| throw_out_of_memory()).as_ptr().cast()
}

fn try_new(len: usize) -> Option<NonNull<u8>> {
    let (size, is_sealed) = (len.checked_add(size_of::<Label>())?, phase() == Phase::Operators);
    // SAFETY: the label lies within the allocation, and after the caller's part of it.
    unsafe {
        let data = if is_sealed { libc::calloc(1, size) } else { libc::malloc(size) };
        let data = NonNull::new(data)?.cast();
        label_of(data)?.write_unaligned(match is_sealed {
            true => {
                Label { mark: mark(data), block: keep(Block { data, len, origin: Origin::Malloc }) }
            }
            false => Label { mark: 0, block: std::ptr::null() },
        });
        Some(data)
    }
}

#[unsafe(export_name = "_ZdlPv")]
unsafe extern "C" fn delete(data: *mut c_void) {
    let Some(data) = NonNull::new(data.cast()) else { return };
    // SAFETY: it is live and from `malloc`, and only `new` writes a mark, beside a count of a block.
    unsafe {
        match label_of(data).filter(|label| label.read_unaligned().mark == mark(data)) {
            Some(label) => {
                let Label { block, .. } = label.read_unaligned();
                label.write_unaligned(Label { mark: 0, block });
                drop(Arc::from_raw(block));
            }
            None => libc::free(data.as_ptr().cast()),
        }
    }
}
