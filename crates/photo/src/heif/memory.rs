//! libde265 leaves what a stream does not set as it was allocated. So new memory is filled with a
//! known byte, and a picture that changes with that byte is not the file's.
#![expect(unsafe_code, reason = "it sets an option of the C library")]

use std::sync::RwLock;

/// Other C libraries have no such option.
pub const CAN_BE_FILLED: bool = cfg!(target_env = "gnu");
pub const FILLING: u8 = 0xFE;
const OTHER_FILLING: u8 = 0x55;

/// All threads share one filling.
static IN_USE: RwLock<()> = RwLock::new(());

/// The other functions are only for use within this one.
pub fn filled<T>(work: impl FnOnce() -> T) -> T {
    fill_with(Some(FILLING));
    let result = work();
    fill_with(None);
    result
}

pub fn filled_as_usual<T>(work: impl FnOnce() -> T) -> T {
    let _shared = IN_USE.read();
    work()
}

pub fn filled_otherwise<T>(work: impl FnOnce() -> T) -> T {
    let _alone = IN_USE.write();
    fill_with(Some(OTHER_FILLING));
    let result = work();
    fill_with(Some(FILLING));
    result
}

fn fill_with(_byte: Option<u8>) {
    #[cfg(target_env = "gnu")]
    // SAFETY: it only sets an option of the allocator, which fills new memory with its complement.
    unsafe {
        libc::mallopt(libc::M_PERTURB, _byte.map_or(0, |it| !it).into());
    }
}
