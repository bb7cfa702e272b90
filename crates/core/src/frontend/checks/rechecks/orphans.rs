//! Taking over the rechecks of a frontend that has stopped.
//!
//! The store holds no input, so the accused servers and some others keep it. If they have all restarted
//! too, nobody can show that a server is sound, and it stays out until an operator says so.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Rechecks, push_bounded};
use crate::frontend::checks::pending::Pending;
use crate::frontend::context::Context;
use crate::frontend::servers::{Accused, Verdict};
use crate::protocol::{RecheckId, ToServer};
use crate::{Code, Digest, Time};

/// Most rechecks have ended by then.
const ASK_AFTER: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(20);
/// Of a disputed input, on servers.
const COPIES: usize = 9;

impl<C: Code> Rechecks<C> {
    fn is_ours(&self, id: RecheckId) -> bool {
        self.records().any(|it| it.id == id)
    }

    /// Has servers keep the inputs of our rechecks for as long as those last.
    pub(super) fn hand_out_inputs<T>(&mut self, cx: &mut Context<C, T>) {
        for Pending { record, input, fingerprint, .. } in &self.pending {
            let bundle = record.bundle;
            let Some(code) = cx.versions.get(bundle).map(|it| it.code.clone()) else { continue };
            let holders = self.copies.entry((bundle, *fingerprint)).or_default();
            holders.retain(|&it| cx.servers.witness(it).is_some());
            let accused = cx.servers.state_of(record.culprit()).map(|it| it.0.link);
            for link in cx.servers.offering(bundle) {
                if !holders.contains(&link) && (holders.len() < COPIES || accused == Some(link)) {
                    holders.push(link);
                    cx.send(link, ToServer::Remember(bundle, code.to_bytes(input)));
                }
            }
        }
        let accused = &cx.servers.fences().accused;
        let ended = self.copies.extract_if(|&(_, input), _| {
            self.pending.iter().all(|it| it.fingerprint != input)
                && accused.iter().all(|it| !it.id.is_for(input))
        });
        for ((bundle, input), holders) in Vec::from_iter(ended) {
            holders.into_iter().for_each(|link| cx.send(link, ToServer::Forget(bundle, input)));
        }
    }

    pub(super) fn ask_for_orphans<T>(&mut self, cx: &mut Context<C, T>, now: Time) {
        let (before, mut due) = (std::mem::take(&mut self.orphans), BTreeSet::new());
        for &Accused { id, culprit, .. } in &cx.servers.fences().accused {
            let Some((_, true, _)) = cx.servers.state_of(culprit) else { continue };
            if self.is_ours(id) || self.heard.contains(&culprit) {
                continue;
            }
            let mut ask_at = before.get(&id).copied().unwrap_or(now + ASK_AFTER);
            if ask_at <= now && cx.versions.get(culprit.bundle).is_some() {
                due.insert(culprit.bundle);
                ask_at = now + ASK_AGAIN_AFTER;
            }
            self.orphans.insert(id, ask_at);
        }
        for bundle in due {
            for link in cx.servers.offering(bundle) {
                cx.send(link, ToServer::Summons(bundle));
            }
        }
    }

    /// A server has handed back an input. It serves for all that are accused over it.
    pub fn adopt<T>(&mut self, cx: &mut Context<C, T>, bundle: Digest, bytes: &[u8], now: Time) {
        let Some(code) = cx.versions.get(bundle).map(|it| it.code.clone()) else { return };
        let Some(input) = code.to_input(bytes) else { return };
        let name = code.fingerprint(&input);
        let accused = cx.servers.fences().accused.iter().copied();
        let accused =
            Vec::from_iter(accused.filter(|it| it.culprit.bundle == bundle && it.id.is_for(name)));
        for Accused { id, culprit, verdict } in accused {
            let witness = cx.servers.state_of(culprit).map(|it| it.0);
            let server = cx.servers.find(culprit.server).cloned().zip(witness);
            if let Some(server) = server.filter(|_| !self.is_ours(id)) {
                let mut pending =
                    Pending::new((id, verdict), server, (&*code, input.clone()), None, now);
                if verdict == Verdict::Outvoted {
                    pending.has_reloaded();
                }
                push_bounded(&mut self.pending, pending);
            }
        }
        self.review(cx, now);
    }
}
