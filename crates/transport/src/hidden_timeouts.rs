//! How long a compressed body may wait for a thread, while its `timeout` is hidden inside it.
//!
//! To go by its model's default would refuse patient requests with seconds left, and to wait for ever
//! would refuse the others late. So it goes by what the latest such bodies turned out to have.

use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::sleep_until;

const REMEMBERED: Duration = Duration::from_secs(1);

/// The longest timeout that has been found lately, and when.
#[derive(Default)]
pub struct HiddenTimeouts(watch::Sender<Option<(Duration, Instant)>>);

impl HiddenTimeouts {
    /// For each such body that has been decompressed, or has failed to be.
    pub fn note(&self, timeout: Option<Duration>) {
        let (timeout, now) = (timeout.unwrap_or_default(), Instant::now());
        self.0.send_modify(|longest| {
            *longest = longest.filter(|it| now - it.1 < REMEMBERED).max(Some((timeout, now)));
        });
    }

    /// Ends once a body that `came` then has waited this `share` of the time that it is thought to have.
    pub async fn run_out(&self, came: Instant, usual: Duration, share: f32) {
        let (mut news, mut timeout) = (self.0.subscribe(), usual);
        loop {
            sleep_until((came + timeout.mul_f32(share)).into()).await;
            let recent = news.wait_for(|it| it.is_some_and(|(_, at)| at + REMEMBERED > came));
            match recent.await.ok().and_then(|it| *it) {
                Some((longest, _)) if longest > timeout => timeout = longest,
                _ => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    #[should_panic = "it was refused unread"]
    async fn known_issue_a_patient_body_outlasts_hasty_ones() {
        let (others, came) = (HiddenTimeouts::default(), Instant::now());
        let (hasty, patient) = (Duration::from_millis(1), Duration::from_secs(60));
        others.note(Some(hasty));
        let waited = tokio::time::timeout(patient, others.run_out(came, hasty, 1.0)).await;
        assert!(waited.is_err(), "it was refused unread");
    }
}
