//! Messages whose inputs need work that is too long for the dispatch task: a parity query that is yet
//! to be encoded, and files for a server that decodes none.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};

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
pub fn prepare(message: &mut ToServer<Input>, bundle: Option<&Bundle>) -> bool {
    let (Some((_, role, input)), Some(bundle)) = (input_of(message), bundle) else { return true };
    match (tailcut_photo::decode_job(bundle, role, input).map(Cow::into_owned), message) {
        (Ok(row), ToServer::Run(job)) => job.input = Bytes::from(row).into(),
        (Ok(row), ToServer::Recheck(recheck)) => recheck.input = row.into(),
        // Only its server can end a job, and it does so at once for one that is too late.
        (Err(_), ToServer::Run(job)) => {
            (job.input, job.start_by) = (Bytes::new().into(), Time::ZERO);
            return false;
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
