//! Messages whose inputs need work that is too long for the dispatch task: a parity query that is yet
//! to be encoded, and files for a server that decodes none.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use tailcut_bundle::{Bundle, Input};
use tailcut_core::protocol::{DropReason, JobId, LinkId, ToServer, Update};
use tailcut_core::{Digest, Output, Role, Time};

/// The bundle that a message is for, and the input in it.
pub fn input_of(message: &ToServer<Input>) -> Option<(Digest, Role, &[u8])> {
    match message {
        ToServer::Run(job) => Some((job.bundle, job.role, job.input.as_ref())),
        ToServer::Recheck(recheck) => Some((recheck.bundle, Role::Model, &recheck.input)),
        ToServer::Remember(bundle, input) => Some((*bundle, Role::Model, input)),
        _ => None,
    }
}

/// Does that work, with the `bundle` if there are files to decode. Returns whether it could.
pub fn prepare(message: &mut ToServer<Input>, bundle: Option<&Bundle>, now: Time) -> bool {
    let Some(bundle) = bundle else { return true };
    let decode = |role, input: &[u8]| {
        tailcut_photo::decode_job(bundle, role, input).map(Cow::into_owned).ok()
    };
    replace_files(message, decode, now)
}

/// The files are a client's, so a decoder that panics fails only this message.
fn replace_files(
    message: &mut ToServer<Input>,
    decode: impl FnOnce(Role, &[u8]) -> Option<Vec<u8>>,
    now: Time,
) -> bool {
    let is_late = matches!(message, ToServer::Run(job) if job.start_by < now);
    let Some((_, role, input)) = input_of(message) else { return true };
    let row = (!is_late).then(|| catch_unwind(AssertUnwindSafe(|| decode(role, input))).ok()?);
    match (row.flatten(), message) {
        (Some(row), ToServer::Run(job)) => job.input = Bytes::from(row).into(),
        (Some(row), ToServer::Recheck(recheck)) => recheck.input = row.into(),
        // Only its server can end a job, and it does so at once for one that is too late.
        (None, ToServer::Run(job)) => {
            (job.input, job.start_by) = (Bytes::new().into(), Time::ZERO);
            return is_late;
        }
        _ => {}
    }
    true
}

#[derive(Default)]
pub struct Preparing {
    /// The jobs that other threads have, and whether each has been cancelled since. That would do
    /// nothing if it reached the server first.
    pub under_way: HashMap<(LinkId, JobId), bool>,
    /// The jobs that left without their input, and have not been dropped yet.
    pub undecodable: HashSet<(LinkId, JobId)>,
}

impl Preparing {
    /// Gives the true reason for which such a job was dropped.
    pub fn correct(&mut self, link: LinkId, update: &mut Update<Output>) {
        if let Update::Dropped { job, why } = update
            && self.undecodable.remove(&(link, *job))
        {
            *why = DropReason::Undecodable;
        }
    }

    pub fn forget(&mut self, link: LinkId) {
        self.undecodable.retain(|it| it.0 != link);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tailcut_core::protocol::Job;

    use super::*;

    const START_BY: Time = Time::from_nanos(1000);

    /// Whether the job's file was sound, and the input that leaves.
    fn prepared(decode: fn(Role, &[u8]) -> Option<Vec<u8>>, now: Time) -> (bool, Vec<u8>) {
        let mut message = ToServer::Run(Job {
            id: JobId(1),
            bundle: Digest([0; 32]),
            role: Role::Model,
            input: Bytes::from_static(b"file").into(),
            tenant: 0,
            tenant_millilanes: 0,
            displaces: false,
            sent_at: Time::ZERO,
            start_by: START_BY,
            patience: Duration::ZERO,
            width: 1,
            borrows_at: None,
            extra: false,
            cpu_only: false,
            priority: Default::default(),
            heartbeat: None,
            quiet: Duration::ZERO,
            keep: None,
        });
        (replace_files(&mut message, decode, now), input_of(&message).unwrap().2.to_vec())
    }

    #[test]
    fn a_decoder_that_panics_fails_only_its_job() {
        assert_eq!(prepared(|_, _| Some(vec![1]), START_BY), (true, vec![1]));
        assert_eq!(prepared(|_, _| panic!("a hostile file"), START_BY), (false, vec![]));
    }

    #[test]
    fn a_job_that_is_too_late_to_start_is_not_decoded() {
        let late = START_BY + Duration::from_nanos(1);
        assert_eq!(prepared(|_, _| Some(vec![1]), late), (true, vec![]));
    }
}
