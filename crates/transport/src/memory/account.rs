//! What each connection really holds. TLS and HTTP/2 keep buffers that we cannot see into, and a
//! client has many ways to fill them. So the allocator charges every block to the connection whose
//! task asked for it, until it is freed, on whichever thread.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::VecDeque;
use std::ptr::null_mut;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// It comes before each block.
type Payer = Option<&'static Account>;

thread_local! {
    static PAYER: Cell<Payer> = const { Cell::new(None) };
}

/// Blocks may outlive their connection, so an account is never freed. It is used again once empty.
static CLOSED: Mutex<VecDeque<&'static Account>> = Mutex::new(VecDeque::new());

#[derive(Default)]
pub(crate) struct Account {
    allocated: AtomicUsize,
    /// So much is counted by a [lease](crate::memory::Lease) already.
    pub leased: AtomicUsize,
}

impl Account {
    pub fn open() -> &'static Self {
        let mut closed = CLOSED.lock().unwrap();
        for _ in 0..closed.len().min(2) {
            match closed.pop_front() {
                Some(it) if it.allocated.load(Relaxed) + it.leased.load(Relaxed) == 0 => return it,
                in_use => closed.extend(in_use),
            }
        }
        Box::leak(Box::default())
    }

    pub fn close(&'static self) {
        charge(None, || CLOSED.lock().unwrap().push_back(self));
    }

    pub fn current() -> Payer {
        PAYER.get()
    }

    /// The bytes that no other limit counts.
    pub fn weight(&self) -> usize {
        self.allocated.load(Relaxed).saturating_sub(self.leased.load(Relaxed))
    }
}

/// Charges `payer` with whatever `work` allocates.
pub(crate) fn charge<T>(payer: Payer, work: impl FnOnce() -> T) -> T {
    struct Restore(Payer);
    impl Drop for Restore {
        fn drop(&mut self) {
            PAYER.set(self.0);
        }
    }
    let _restore = Restore(PAYER.replace(payer));
    work()
}

/// The allocator that a process with an [`Acceptor`](crate::Acceptor) must use.
pub struct Charging<A>(pub A);

/// The layout of a block with its payer in front, and where the caller's part begins.
fn with_payer(size: usize, align: usize) -> Option<(Layout, usize)> {
    Layout::new::<Payer>().extend(Layout::from_size_align(size, align).ok()?).ok()
}

#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
impl<A> Charging<A> {
    /// `allocate` must return null, or a block of the layout that it is given.
    unsafe fn sign(size: usize, align: usize, allocate: impl FnOnce(Layout) -> *mut u8) -> *mut u8 {
        let Some((whole, start)) = with_payer(size, align) else { return null_mut() };
        let (block, payer) = (allocate(whole), PAYER.get());
        if block.is_null() {
            return block;
        }
        payer.inspect(|it| _ = it.allocated.fetch_add(whole.size(), Relaxed));
        // SAFETY: `whole` begins with a `Payer`, and `start` is within it.
        unsafe {
            block.cast::<Payer>().write(payer);
            block.add(start)
        }
    }

    /// The whole block around a `part` that [`sign`](Self::sign) returned, and who pays for it.
    unsafe fn around(part: *mut u8, layout: Layout) -> (*mut u8, Layout, Payer) {
        // SAFETY: `sign` made this same layout, and wrote the payer.
        unsafe {
            let (whole, start) = with_payer(layout.size(), layout.align()).unwrap_unchecked();
            (part.sub(start), whole, part.sub(start).cast::<Payer>().read())
        }
    }
}

// SAFETY: the inner allocator gets back the very blocks and layouts that it gave. The caller's part
// starts at an offset that depends only on its alignment, so it stays in place when a block grows.
#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
unsafe impl<A: GlobalAlloc> GlobalAlloc for Charging<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Self::sign(layout.size(), layout.align(), |whole| self.0.alloc(whole)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Self::sign(layout.size(), layout.align(), |whole| self.0.alloc_zeroed(whole)) }
    }

    unsafe fn realloc(&self, part: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let (block, old, payer) = unsafe { Self::around(part, layout) };
        let grown =
            unsafe { Self::sign(size, layout.align(), |it| self.0.realloc(block, old, it.size())) };
        if let (Some(payer), false) = (payer, grown.is_null()) {
            payer.allocated.fetch_sub(old.size(), Relaxed);
        }
        grown
    }

    unsafe fn dealloc(&self, part: *mut u8, layout: Layout) {
        let (block, whole, payer) = unsafe { Self::around(part, layout) };
        payer.inspect(|it| _ = it.allocated.fetch_sub(whole.size(), Relaxed));
        unsafe { self.0.dealloc(block, whole) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Charging<std::alloc::System> = Charging(std::alloc::System);

    #[derive(Clone, Copy, Debug, PartialEq)]
    #[repr(align(256))]
    struct Aligned(u8);

    #[test]
    fn a_block_is_charged_to_whoever_last_grew_it_until_any_thread_frees_it() {
        let (first, second) = (Account::open(), Account::open());
        let mut block = charge(Some(first), || vec![Aligned(7); 4]);
        assert_eq!((first.weight(), second.weight()), (5 * 256, 0));
        charge(Some(second), || block.reserve_exact(96));
        assert_eq!((first.weight(), second.weight()), (0, 101 * 256));
        assert!(block.as_ptr().is_aligned() && block == [Aligned(7); 4]);
        std::thread::spawn(move || drop(block)).join().unwrap();
        assert_eq!(second.weight(), 0);
    }
}
