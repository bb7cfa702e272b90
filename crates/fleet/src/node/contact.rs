//! Finds out whether frontends can talk to a server that has just joined.
//!
//! With a wrong address, certificate or release it looks healthy from the inside, and a rolling
//! update would go on to replace every server that works with one that does not.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::session::{Registered, Standing};
use crate::store::{Section, Store};
use crate::{Findings, Kind, Member};

/// A frontend dials a new server within a second.
const OVERDUE_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Contact {
    Awaited,
    Overdue,
    /// A frontend has greeted us, or there was none to wait for. This is final, so that an outage
    /// of the frontends does not take the servers with it.
    Settled,
}

pub async fn await_frontend(
    store: Arc<dyn Store>,
    mut findings: watch::Receiver<Findings>,
    mut registered: watch::Receiver<Registered>,
    contact: watch::Sender<Contact>,
) {
    let is_alone = async {
        let _ = registered.wait_for(|now| now.standing == Standing::Joined).await;
        let overdue_at = Instant::now() + OVERDUE_AFTER;
        while may_have_frontends(&*store).await {
            if Instant::now() >= overdue_at && *contact.borrow() == Contact::Awaited {
                tracing::warn!("not ready, as no frontend has reached us; see `tailcut status`");
                contact.send_replace(Contact::Overdue);
            }
            sleep(OVERDUE_AFTER).await;
        }
    };
    tokio::select! {
        biased;
        _ = findings.wait_for(|now| !now.awaits_greeting) => {}
        () = is_alone => {}
    }
    contact.send_replace(Contact::Settled);
}

/// Every server asks this as it starts. If each read the whole list, starting a fleet would cost the
/// store the square of its size.
async fn may_have_frontends(store: &dyn Store) -> bool {
    for most in [1, 64, usize::MAX] {
        match store.list_some(Section::Members, Kind::Frontend.keys(), most).await {
            Ok(frontends) if frontends.is_empty() => break,
            Ok(frontends) if !frontends.values().any(|json| Member::stays(json)) => {}
            _ => return true,
        }
    }
    false
}
