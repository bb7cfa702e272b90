//! Memory for weights and tensors, on huge pages where Linux has them (journal 6300).

use std::io;
use std::sync::Mutex;

use memmap2::{Advice, MmapMut};

const HUGE_PAGE: usize = 2 << 20;

/// Held while the process's ban on huge pages may be lifted.
static LIFTING: Mutex<()> = Mutex::new(());

/// At least so many words of zeros, of which every run needs the first `used`. The rest take memory only
/// when they are written.
pub fn allocate(words: usize, used: usize) -> io::Result<MmapMut> {
    // Linux aligns only whole huge pages. The last is one if it is mostly used.
    let mut memory = MmapMut::map_anon((4 * words).max(1).next_multiple_of(HUGE_PAGE))?;
    let huge = (4 * used + HUGE_PAGE / 2) / HUGE_PAGE * HUGE_PAGE;
    _ = memory.advise_range(Advice::HugePage, 0, huge);
    with_huge_pages(|| memory[..huge].iter_mut().step_by(HUGE_PAGE).for_each(touch));
    Ok(memory)
}

fn touch(byte: &mut u8) {
    // SAFETY: it is a reference.
    unsafe { std::ptr::write_volatile(byte, 0) }
}

/// The program's allocator bans them in the whole process, or its heap would grow. That overrides any
/// advice, but spares the pages that are there already.
fn with_huge_pages(work: impl FnOnce()) {
    let (_held, were_banned) = (LIFTING.lock(), are_banned());
    if were_banned {
        set_ban(false);
    }
    work();
    if were_banned {
        set_ban(true);
    }
}

fn are_banned() -> bool {
    // SAFETY: it takes only numbers.
    unsafe { libc::prctl(libc::PR_GET_THP_DISABLE, 0_u64, 0_u64, 0_u64, 0_u64) == 1 }
}

fn set_ban(is_set: bool) {
    // SAFETY: it takes only numbers.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, u64::from(is_set), 0_u64, 0_u64, 0_u64) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ban_on_huge_pages_is_lifted_only_while_they_are_taken() {
        set_ban(true);
        with_huge_pages(|| assert!(!are_banned()));
        let _held = LIFTING.lock();
        assert!(are_banned());
    }
}
