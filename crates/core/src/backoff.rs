use std::time::Duration;

const FIRST_RETRY: Duration = Duration::from_millis(50);
const SLOWEST_RETRY: Duration = Duration::from_millis(800);

/// How long to wait before dialling a peer again, after so many earlier failures in a row.
pub fn retry_after(failures: u32) -> Duration {
    (FIRST_RETRY * (1 << failures.min(8))).min(SLOWEST_RETRY)
}
