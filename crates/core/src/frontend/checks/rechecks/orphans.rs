//! Taking over the rechecks of a frontend that has stopped.
//!
//! The store holds no input, so the accused server keeps it. If that has restarted too, nobody can show
//! that it is mended, and it stays out until an operator says so.

use std::time::Duration;

use super::{Rechecks, push_bounded};
use crate::frontend::checks::pending::Pending;
use crate::frontend::context::Context;
use crate::frontend::servers::{Accused, Culprit, Verdict};
use crate::protocol::{LinkId, RecheckId, ToServer};
use crate::{Code, Digest, Time};

/// Most rechecks have ended by then.
const ASK_AFTER: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(20);

impl<C: Code> Rechecks<C> {
    fn is_ours(&self, id: RecheckId) -> bool {
        self.records().any(|it| it.id == id)
    }

    pub(super) fn ask_for_orphans<T>(&mut self, cx: &mut Context<C, T>, now: Time) {
        let before = std::mem::take(&mut self.orphans);
        for Accused { id, culprit, .. } in cx.servers.fences().accused.clone() {
            let Some((server, true, _)) = cx.servers.state_of(culprit) else { continue };
            if self.is_ours(id) || self.heard.contains(&culprit) {
                continue;
            }
            let mut ask_at = before.get(&id).copied().unwrap_or(now + ASK_AFTER);
            if ask_at <= now && cx.versions.get(culprit.bundle).is_some() {
                cx.send(server.link, ToServer::Summons(culprit.bundle));
                ask_at = now + ASK_AGAIN_AFTER;
            }
            self.orphans.insert(id, ask_at);
        }
    }

    /// A server has handed back an input. It serves for all that are accused over it.
    pub fn adopt<T>(
        &mut self,
        cx: &mut Context<C, T>,
        (link, bundle): (LinkId, Digest),
        bytes: &[u8],
        now: Time,
    ) {
        let Some(code) = cx.versions.get(bundle).map(|it| it.code.clone()) else { return };
        let Some((input, sender)) = code.to_input(bytes).zip(cx.servers.witness(link)) else {
            return;
        };
        let (name, sender) = (code.fingerprint(&input), Culprit { server: sender.server, bundle });
        let accused = cx.servers.fences().accused.iter().copied();
        let accused =
            Vec::from_iter(accused.filter(|it| it.culprit.bundle == bundle && it.id.is_for(name)));
        if accused.iter().all(|it| it.culprit != sender) {
            return;
        }
        for Accused { id, culprit, verdict } in accused {
            let witness = cx.servers.state_of(culprit).map(|it| it.0);
            let server = cx.servers.find(culprit.server).cloned().zip(witness);
            if let Some(server) = server.filter(|_| !self.is_ours(id)) {
                let mut pending =
                    Pending::new((id, verdict), server, (bundle, input.clone()), None, now);
                if culprit == sender && verdict == Verdict::Outvoted {
                    pending.has_reloaded();
                }
                push_bounded(&mut self.pending, pending);
            }
        }
        self.review(cx, now);
    }
}
