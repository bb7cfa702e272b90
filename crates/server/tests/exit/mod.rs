//! A test's server has threads that outlive it, and may be in the runtime as the process exits.

/// Once this is dropped, the process exits without the destructors of what has been loaded so far.
pub struct SkipsDestructors;

impl Drop for SkipsDestructors {
    #[expect(unsafe_code, reason = "the C library has no safe binding for it")]
    fn drop(&mut self) {
        unsafe extern "C" {
            safe fn on_exit(handler: extern "C" fn(i32, usize), argument: usize) -> i32;
            safe fn _exit(status: i32) -> !;
        }
        extern "C" fn exit_at_once(status: i32, _: usize) {
            _exit(status)
        }
        assert_eq!(on_exit(exit_at_once, 0), 0);
    }
}
