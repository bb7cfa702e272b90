//! C++'s `operator new` and `operator delete`, which any program may replace.
//!
//! An operator keeps its attributes, and the tables and trees that it builds, in memory from these.
//! They take it from `malloc`, so they can free what the usual ones made. The reverse is not so, and
//! every form of `delete` that may be given our memory is here: those of a preloaded allocator, such
//! as jemalloc, would not pass it on to us.

use std::ffi::c_void;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::{Block, Origin, Phase, keep, phase, throw_out_of_memory};

/// Until the first seal we only pass calls on. tcmalloc uses `new` as it starts, and cannot tell the
/// size of an allocation until it has.
static HAS_LABELS: AtomicBool = AtomicBool::new(false);

pub fn begin_labels() {
    HAS_LABELS.store(true, Relaxed);
}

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
    if !HAS_LABELS.load(Relaxed) {
        return None;
    }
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
        let Some(label) = label_of(data) else { return Some(data) };
        label.write_unaligned(match is_sealed {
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

#[unsafe(export_name = "_Znam")]
extern "C-unwind" fn new_array(bytes: usize) -> *mut c_void {
    new(bytes)
}

#[unsafe(export_name = "_ZdlPvm")]
unsafe extern "C" fn delete_sized(data: *mut c_void, _: usize) {
    // SAFETY: our caller promises the same.
    unsafe { delete(data) }
}

#[unsafe(export_name = "_ZdaPv")]
unsafe extern "C" fn delete_array(data: *mut c_void) {
    // SAFETY: our caller promises the same.
    unsafe { delete(data) }
}

#[unsafe(export_name = "_ZdaPvm")]
unsafe extern "C" fn delete_sized_array(data: *mut c_void, _: usize) {
    // SAFETY: our caller promises the same.
    unsafe { delete(data) }
}
