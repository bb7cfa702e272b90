//! One upload for several models, or of several photos. Each photo is a request of its own for each
//! model, so that none waits for another's decoding, and a photo's requests share its decoding.
//!
//! Together they are held to what a batch is: they have one [`Footprint`], one count in a trial and
//! one [`Writing`] of their response, and take [`Turns`] at the decoding queues.

use std::cmp::Reverse;
use std::iter::repeat_n;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tailcut_core::frontend::Priority;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::memory::Lease;
use tailcut_transport::models::{Listed, MOST_MODELS, models_in};

use super::footprint::Footprint;
use super::reply::Reply;
use super::request::{Request, Target};
use super::turns::Turns;
use super::writing::Writing;
use super::{Caller, Edge};
use crate::dispatch::Entry;

/// The models that a request names.
pub fn listed(list: &str) -> Result<Vec<Listed<'_>>, Error> {
    let models = Vec::from_iter(models_in(list));
    let is_odd = |(at, model): (usize, &Listed)| {
        model.name.is_empty() || models[..at].iter().any(|it| it.name == model.name)
    };
    if list.split(',').nth(MOST_MODELS).is_some() || models.iter().enumerate().any(is_odd) {
        return Err(Error::bad_input(format!(
            "the models are `{list:.64}`; name 1 to {MOST_MODELS} different ones, as in `a,b`"
        )));
    }
    Ok(models)
}

/// The first photo's outcome for each model, then the second's, and so on.
pub type Outcomes = Vec<Result<Reply, Error>>;

/// One photo for one model.
struct Part {
    /// As [`Caller::part`].
    number: usize,
    /// Its model may still be loading.
    request: Result<Request, Error>,
}

impl Edge {
    /// `prepare` gives the request for a model's name and a photo's number. `write` makes the response,
    /// which must keep the lease.
    pub(super) async fn answer_several<T: Send + 'static>(
        &self,
        models: &[Listed<'_>],
        photos: usize,
        caller: &mut Caller,
        prepare: impl Fn(&str, Target, usize) -> Result<Request, Error>,
        write: impl FnOnce(Outcomes, Lease) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let mut parts = self.split(models, photos, caller, prepare)?;
        let mut requests = Vec::from_iter(parts.iter_mut().flat_map(|it| &mut it.request));
        let Some(allowed) = requests.iter().map(|it| self.timeout_for(it, caller)).max() else {
            let lease = self.memory_of(caller.tenant).lease();
            return Ok(write(self.answer_parts(parts, Duration::ZERO, caller).await, lease));
        };
        caller.count_from_upload();
        let deadline = caller.arrived + allowed;
        caller.due.set(deadline);
        caller.proxy_call.as_ref().inspect(|it| it.set_deadline(deadline));

        let (count, first) = (photos * models.len(), &requests[0].target.bundle.clone());
        caller.entry.set_background(requests[0].options.priority == Priority::BACKGROUND);
        let (footprint, decoded_at_once) =
            Footprint::of_album(&mut requests, photos, self, caller.tenant).inspect_err(|_| {
                caller
                    .entry
                    .is_for(first, count, caller.tenant, || self.access.name_of(caller.tenant));
            })?;
        let writing: Writing = requests.iter().map(|it| it.writing()).sum();
        let each = requests.len() / photos;
        let turns = Turns::new(self.settings.threads_for_photos(), each, decoded_at_once);
        for requests in requests.chunks_mut(each) {
            let bundles = requests.iter().map(|it| it.target.bundle.clone());
            let shared = turns.share(bundles);
            requests.iter_mut().zip(shared).for_each(|(it, shared)| it.shared = Some(shared));
        }

        let most = allowed.saturating_sub(writing.margin(allowed, count > 1));
        let mut outcomes = self.answer_parts(parts, most, caller).await;
        let mut lease = footprint.lease;
        outcomes.iter_mut().flatten().for_each(|it| lease.take_back(&mut it.lease));
        if !writing.needs_worker() || outcomes.iter().all(Result::is_err) {
            return Ok(write(outcomes, lease));
        }
        let response =
            self.write_apart(writing, caller.tenant, deadline, || write(outcomes, lease));
        response.await.inspect_err(|error| caller.due.has_left(Some(error)))
    }

    /// All photos get one version of each model, as the rows of a batch do.
    fn split(
        &self,
        models: &[Listed<'_>],
        photos: usize,
        caller: &Caller,
        prepare: impl Fn(&str, Target, usize) -> Result<Request, Error>,
    ) -> Result<Vec<Part>, Error> {
        let mut parts = Vec::new();
        for (index, listed) in models.iter().enumerate() {
            let target =
                match self.target(listed.model, listed.version, caller.earlier_bundle(index)) {
                    // A mistake is the whole request's. A model that is still loading is not.
                    Err(error) if !matches!(error.reason, Reason::Refused(_)) => return Err(error),
                    target => target,
                };
            for (photo, target) in repeat_n(target, photos).enumerate() {
                let request = match target {
                    Ok(target) => Ok(prepare(listed.name, target, photo)?),
                    Err(refusal) => Err(refusal),
                };
                parts.push(Part { number: photo * MOST_MODELS + index, request });
            }
        }
        // The first to need a photo's pixels decodes them, so let that be one with time for it.
        parts.sort_by_key(|Part { number, request }| {
            let timeout = request.as_ref().ok().map(|it| self.timeout_for(it, caller));
            (number / MOST_MODELS, Reverse(timeout))
        });
        Ok(parts)
    }

    /// No part is allowed longer than `most`.
    async fn answer_parts(&self, parts: Vec<Part>, most: Duration, caller: &Caller) -> Outcomes {
        let (mut asked, mut outcomes) = (FuturesUnordered::new(), Vec::new());
        for Part { number, request } in parts {
            // A photo begins by reading its header, so other requests get a turn before the next.
            if number >= MOST_MODELS {
                outcomes.extend(asked.next().now_or_never().flatten());
                tokio::task::yield_now().await;
            }
            let timeout = request.as_ref().ok().map(|it| self.timeout_for(it, caller).min(most));
            let mut caller = Caller { timeout, ..caller.for_part(number, self) };
            asked.push(async move {
                let (entry, due) = (caller.entry.clone(), caller.due.clone());
                let answer = async {
                    let request = request?;
                    let file = request.rows[0].clone();
                    self.answer(request, file, &mut caller, |reply| reply).await
                };
                (number, answer.await.map_err(|it| entry.failed(due.explain(it))))
            });
        }
        outcomes.extend(asked.collect::<Vec<_>>().await);
        outcomes.sort_by_key(|&(number, _)| number);
        outcomes.into_iter().map(|(_, outcome)| outcome).collect()
    }
}

impl Caller {
    /// For one photo and model of a request, which has a deadline of its own and is counted by itself.
    fn for_part(&self, part: usize, edge: &Edge) -> Self {
        let entry = match part {
            0 => self.entry.clone(),
            _ => Entry::new(&edge.dispatcher.meter, self.arrived, true),
        };
        Self { part, entry, due: self.due.part(), proxy_call: self.proxy_call.clone(), ..*self }
    }
}
