//! Nodes of release 0.6 pass no [rumours](tailcut_core::rumours) on. So while any is in the fleet, a
//! frontend also lists its latest failed inputs in the store, as that release does (journal 6403).

use std::time::Duration;

use tailcut_core::Fingerprint;
use tailcut_core::frontend::Suspect;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::context::{Peers, publish};

/// Failures come at the pace of clients' traffic, and every frontend reads every list.
const MOST_LISTED: usize = 32;
const LIST_EVERY: Duration = Duration::from_secs(1);

/// The latest that the model has failed on at this frontend.
#[derive(Clone, Default, PartialEq)]
pub struct FailedInputs(Vec<Fingerprint>);

impl FailedInputs {
    pub fn add(&mut self, inputs: &[Fingerprint]) {
        self.0.extend(inputs);
        self.0.drain(..self.0.len().saturating_sub(MOST_LISTED));
    }
}

/// Passes the frontend's suspects on `to` its list in the store, with its failed inputs if those are needed.
pub async fn add_to_list(
    (mut suspects, mut failed): (watch::Receiver<Vec<Suspect>>, watch::Receiver<FailedInputs>),
    mut peers: watch::Receiver<Peers>,
    to: watch::Sender<Vec<Suspect>>,
) {
    let (mut listed, mut may_change_at) = (FailedInputs::default(), Instant::now());
    loop {
        let is_needed = peers.borrow_and_update().has_older;
        let wanted =
            if is_needed { failed.borrow_and_update().clone() } else { Default::default() };
        if wanted != listed && may_change_at <= Instant::now() {
            (listed, may_change_at) = (wanted.clone(), Instant::now() + LIST_EVERY);
        }
        let mut list = suspects.borrow_and_update().clone();
        list.extend(listed.0.iter().copied().map(Suspect::failed_on));
        publish(&to, list);
        tokio::select! {
            Ok(()) = suspects.changed() => {}
            Ok(()) = peers.changed() => {}
            Ok(()) = failed.changed(), if is_needed && wanted == listed => {}
            () = sleep_until(may_change_at), if wanted != listed => {}
            else => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_changes_a_short_list_once_a_second_and_only_beside_an_older_node() {
        let (suspects, failed) = (watch::Sender::default(), watch::Sender::default());
        let (peers, (to, mut list)) = (watch::Sender::default(), watch::channel(Vec::new()));
        tokio::spawn(add_to_list(
            (suspects.subscribe(), failed.subscribe()),
            peers.subscribe(),
            to,
        ));
        for (has_older, changes, length) in [(false, 0, 0), (true, 10, MOST_LISTED), (false, 1, 0)]
        {
            peers.send_replace(Peers { has_older, ..Peers::default() });
            let mut changed = 0;
            for input in 0..990_u32 {
                failed.send_modify(|it: &mut FailedInputs| it.add(&[Fingerprint::new(input)]));
                sleep(Duration::from_millis(10)).await;
                changed += usize::from(list.has_changed().unwrap());
                list.mark_unchanged();
            }
            assert_eq!((changed, list.borrow().len()), (changes, length));
        }
    }
}
