use std::time::Duration;

use tokio::time::Instant;

const SHORTEST: Duration = Duration::from_millis(100);
const LONGEST: Duration = Duration::from_secs(3);

/// Waits that grow while failures keep coming, and are short again after a calm spell.
#[derive(Default)]
pub struct Backoff(Option<(Instant, Duration)>);

impl Backoff {
    pub fn next(&mut self) -> Duration {
        let wait = match self.0 {
            Some((failed, wait)) if failed.elapsed() < 5 * LONGEST => LONGEST.min(2 * wait),
            _ => SHORTEST,
        };
        self.0 = Some((Instant::now(), wait));
        jittered(wait)
    }
}

/// Up to a quarter more or less, so that nodes that started together drift apart.
pub fn jittered(wait: Duration) -> Duration {
    wait.mul_f64(rand::random_range(0.75..1.25))
}
