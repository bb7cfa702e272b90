//! One upload for several models. Each gets a request of its own, and they share a decoding.

use std::cmp::Reverse;
use std::sync::Arc;

use futures::future::join_all;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::models::{MOST_MODELS, models_in};

use super::infer::PARTIAL_MARGIN;
use super::photo::Shared;
use super::reply::Reply;
use super::request::{Request, Target};
use super::{Caller, Edge};
use crate::dispatch::Entry;

impl Edge {
    /// The outcome for each name in `list`. `prepare` gives a model's request, and what writes its reply.
    pub(super) async fn answer_several<'a, T, W>(
        &self,
        list: &'a str,
        caller: &mut Caller,
        prepare: impl Fn(&str, Target) -> Result<(Request, W), Error>,
    ) -> Result<Vec<(&'a str, Result<T, Error>)>, Error>
    where
        T: Send + 'static,
        W: FnOnce(Reply) -> T + Send + 'static,
    {
        let names = Vec::from_iter(list.split(',').map(str::trim).take(MOST_MODELS + 1));
        let is_odd = |at: usize| names[at].is_empty() || names[..at].contains(&names[at]);
        if names.len() > MOST_MODELS || (0..names.len()).any(is_odd) {
            return Err(Error::bad_input(format!(
                "the models are `{list:.64}`; name 1 to {MOST_MODELS} different ones, as in `a,b`"
            )));
        }
        let mut parts = Vec::new();
        for (part, listed) in models_in(list).enumerate() {
            let target = self.target(listed.model, listed.version, caller.earlier_bundle(part));
            let request = match target.and_then(|target| prepare(listed.name, target)) {
                // A mistake is the whole request's. A model that is still loading is not.
                Err(error) if !matches!(error.reason, Reason::Refused(_)) => return Err(error),
                request => request,
            };
            let timeout = request.as_ref().ok().map(|(it, _)| self.timeout_for(it, caller));
            parts.push((timeout, part, request));
        }
        // It holds the photo, which is freed once it has been decoded.
        drop(prepare);

        // The first to need the pixels decodes them, so let that be one with time for it.
        parts.sort_by_key(|&(timeout, ..)| Reverse(timeout));
        let longest = parts[0].0.unwrap_or(self.settings.deadline());
        caller.count_from_upload();
        caller.due.set(caller.arrived + longest);
        caller.proxy_call.as_ref().inspect(|it| it.set_deadline(caller.arrived + longest));
        // The others' answers must not be lost by waiting for one that is given up on.
        let most = if names.len() > 1 { longest - longest / PARTIAL_MARGIN } else { longest };

        let requests = parts.iter().filter_map(|(.., request)| request.as_ref().ok());
        let shared = Arc::new(Shared::new(requests.map(|(it, _)| it.target.bundle.clone())));
        let mut asked = Vec::new();
        for (timeout, part, request) in parts {
            let (caller, shared) = (caller.for_part(part, self), Some(shared.clone()));
            let mut caller = Caller { timeout: timeout.map(|it| it.min(most)), ..caller };
            asked.push(async move {
                let (entry, due) = (caller.entry.clone(), caller.due.clone());
                let answer = async {
                    let (request, write) = request?;
                    let file = request.rows[0].clone();
                    self.answer(Request { shared, ..request }, file, &mut caller, write).await
                };
                (part, answer.await.map_err(|it| entry.failed(due.explain(it))))
            });
        }
        let mut outcomes = join_all(asked).await;
        outcomes.sort_by_key(|&(part, _)| part);
        Ok(outcomes.into_iter().map(|(part, outcome)| (names[part], outcome)).collect())
    }
}

impl Caller {
    /// For one of a request's models, which has a deadline of its own and is counted by itself.
    fn for_part(&self, part: usize, edge: &Edge) -> Self {
        let entry = match part {
            0 => self.entry.clone(),
            _ => Entry::new(&edge.dispatcher.meter, self.arrived, true),
        };
        Self { part, entry, due: self.due.part(), proxy_call: self.proxy_call.clone(), ..*self }
    }
}
