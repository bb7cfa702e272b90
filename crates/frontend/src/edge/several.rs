//! One upload for several models, or of several photos. Each photo is a request of its own for each
//! model, and a photo's requests share its decoding.

use std::cmp::Reverse;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::models::{Listed, MOST_MODELS, models_in};

use super::infer::PARTIAL_MARGIN;
use super::reply::Reply;
use super::request::{Request, Shared, Target};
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

impl Edge {
    /// The first photo's outcome for each model, then the second's, and so on. `prepare` gives the
    /// request for a model's name and a photo's number, and what writes its reply.
    pub(super) async fn answer_several<T, W>(
        &self,
        models: &[Listed<'_>],
        photos: usize,
        caller: &mut Caller,
        prepare: impl Fn(&str, Target, usize) -> Result<(Request, W), Error>,
    ) -> Result<Vec<Result<T, Error>>, Error>
    where
        T: Send + 'static,
        W: FnOnce(Reply) -> T + Send + 'static,
    {
        let mut versions = Vec::from_iter((0..models.len()).map(|it| caller.earlier_bundle(it)));
        let mut parts = Vec::new();
        for photo in 0..photos {
            let mut own = Vec::new();
            for (index, listed) in models.iter().enumerate() {
                let target = self.target(listed.model, listed.version, versions[index]);
                // All photos get the first one's version, as the rows of a batch do.
                versions[index] = target.as_ref().ok().map(|it| it.bundle.digest());
                let request = match target.and_then(|it| prepare(listed.name, it, photo)) {
                    // A mistake is the whole request's. A model that is still loading is not.
                    Err(error) if !matches!(error.reason, Reason::Refused(_)) => return Err(error),
                    request => request,
                };
                let timeout = request.as_ref().ok().map(|(it, _)| self.timeout_for(it, caller));
                own.push((timeout, photo * MOST_MODELS + index, request));
            }
            // The first to need the pixels decodes them, so let that be one with time for it.
            own.sort_by_key(|&(timeout, ..)| Reverse(timeout));
            let requests = own.iter().filter_map(|(.., request)| request.as_ref().ok());
            let shared = Arc::new(Shared::new(requests.map(|(it, _)| it.target.bundle.clone())));
            for (request, _) in own.iter_mut().flat_map(|(.., request)| request) {
                request.shared = Some(shared.clone());
            }
            parts.extend(own);
        }
        // It holds the photos, which are freed once they have been decoded.
        drop(prepare);

        let longest = parts[0].0.unwrap_or(self.settings.deadline());
        caller.count_from_upload();
        caller.due.set(caller.arrived + longest);
        caller.proxy_call.as_ref().inspect(|it| it.set_deadline(caller.arrived + longest));
        // The others' answers must not be lost by waiting for one that is given up on.
        let most = if parts.len() > 1 { longest - longest / PARTIAL_MARGIN } else { longest };

        let (mut asked, mut outcomes) = (FuturesUnordered::new(), Vec::new());
        for (timeout, part, request) in parts {
            // A photo begins by reading its header, so other requests get a turn before the next.
            if part >= MOST_MODELS {
                outcomes.extend(asked.next().now_or_never().flatten());
                tokio::task::yield_now().await;
            }
            let caller = caller.for_part(part, self);
            let mut caller = Caller { timeout: timeout.map(|it| it.min(most)), ..caller };
            asked.push(async move {
                let (entry, due) = (caller.entry.clone(), caller.due.clone());
                let answer = async {
                    let (request, write) = request?;
                    let file = request.rows[0].clone();
                    self.answer(request, file, &mut caller, write).await
                };
                (part, answer.await.map_err(|it| entry.failed(due.explain(it))))
            });
        }
        outcomes.extend(asked.collect::<Vec<_>>().await);
        outcomes.sort_by_key(|&(part, _)| part);
        Ok(outcomes.into_iter().map(|(_, outcome)| outcome).collect())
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
