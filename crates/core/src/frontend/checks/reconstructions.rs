//! Compares reconstructions with the exact outputs that came too late for their clients.
//!
//! Groups that end complete show how good reconstructions are while few are needed. When most
//! answers are rebuilt there are no such groups, and these checks are all the evidence that there is.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::frontend::api::{Action, Tenant};
use crate::frontend::context::{CHECK_TIME, Context};
use crate::frontend::groups::Compared;
use crate::frontend::servers::{Flight, Needs};
use crate::point::ServerId;
use crate::protocol::{JobId, Priority};
use crate::{Code, Fingerprint, Role, Time};

/// A reconstruction that waits for a job to give the exact output.
pub struct Unchecked<C: Code> {
    pub code: Arc<C>,
    pub tenant: Tenant,
    pub input: C::Input,
    pub rebuilt: C::Output,
    /// Whether the job was sent for this alone.
    pub is_check: bool,
}

pub struct Reconstructions<C: Code>(FxHashMap<JobId, Unchecked<C>>);

impl<C: Code> Unchecked<C> {
    /// Counts it as served, and now and then sends a job to check it, if its input may be run again.
    /// Then it comes with the servers that are `kept_back` from it.
    pub fn served<T>(
        &self,
        cx: &mut Context<C, T>,
        kept_back: Option<&[ServerId]>,
        takes: Duration,
        now: Time,
    ) -> Option<JobId> {
        let (bundle, mut is_due) = (self.code.digest(), false);
        let news = cx.versions.get_or_add(&self.code).watch(self.tenant, |agreement| {
            is_due = agreement.served(2 * (CHECK_TIME + takes), now);
        });
        cx.actions.extend(news.map(Action::CrossedFloor));
        if !is_due {
            return None;
        }
        let (input, kept_back) = (kept_back.map(|_| &self.input), kept_back.unwrap_or_default());
        let needs = Needs { kept_back, safe_wait: CHECK_TIME, ..Needs::any_server(bundle, takes) };
        let Some((input, route)) = input.zip(cx.servers.route(&needs, &mut cx.rng, now)) else {
            cx.versions.get_or_add(&self.code).tenants.stream(self.tenant).agreement.check_failed();
            return None;
        };
        let input = (input.clone(), self.tenant);
        Some(cx.launch_check((route.place.link, Priority::LIVE), (bundle, Role::Model), input, now))
    }
}

impl<C: Code> Reconstructions<C> {
    pub(super) fn new() -> Self {
        Self(FxHashMap::default())
    }

    pub fn expect(&mut self, job: JobId, unchecked: Unchecked<C>) {
        self.0.insert(job, unchecked);
    }

    /// The input of a job that was sent as a check.
    pub fn checked_by(&self, job: JobId) -> Option<Fingerprint> {
        self.0.get(&job).filter(|it| it.is_check).map(|it| it.code.fingerprint(&it.input))
    }

    /// Takes the end of any job, with its output if it gave one.
    pub(super) fn job_ended<T>(
        &mut self,
        cx: &mut Context<C, T>,
        flight: &Flight,
        exact: Option<&C::Output>,
        now: Time,
    ) {
        if flight.role == Role::Model
            && let Some(Unchecked { code, tenant, input, rebuilt, is_check }) =
                self.0.remove(&flight.job)
        {
            let news = cx.versions.get_or_add(&code).watch(tenant, |it| match exact {
                Some(exact) => {
                    let both = Compared { input, exact: exact.clone(), rebuilt };
                    it.compare_late(&*code, &both, is_check, now)
                }
                None if is_check => it.check_failed(),
                None => {}
            });
            cx.actions.extend(news.map(Action::CrossedFloor));
        }
    }
}
