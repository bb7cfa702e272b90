use std::time::Duration;

use tokio::time::Instant;

const SHORTEST: Duration = Duration::from_millis(100);
const LONGEST: Duration = Duration::from_secs(3);

/// Waits that grow while failures keep coming, and are short again after a calm spell.
#[derive(Default)]
pub struct Backoff(Option<(Instant, Duration)>);

impl Backoff {
    pub fn next(&mut self) -> Duration {
        self.next_in_fleet(Duration::ZERO)
    }

    /// For what every node of a large fleet may try at once, and so keep the store too busy to answer.
    /// `spread` is the time that the store needs to answer each of them a little.
    pub fn next_in_fleet(&mut self, spread: Duration) -> Duration {
        let longest = LONGEST + 10 * spread;
        let wait = match self.0 {
            Some((failed, wait)) if failed.elapsed() < 4 * LONGEST + 2 * longest => {
                longest.min(2 * wait)
            }
            _ => SHORTEST + 2 * spread,
        };
        self.0 = Some((Instant::now(), wait));
        if spread.is_zero() { jittered(wait) } else { wait.mul_f64(rand::random_range(0.1..1.1)) }
    }
}

/// Up to a quarter more or less, so that nodes that started together drift apart.
pub fn jittered(wait: Duration) -> Duration {
    wait.mul_f64(rand::random_range(0.75..1.25))
}
