//! `?models=A,B`: one upload for several models. Each gets a request of its own, and they share a decoding.

use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use hyper::StatusCode;
use hyper::header::HeaderValue;
use serde::Serialize;
use serde_json::value::RawValue;
use tailcut_transport::error::{Error, Reason};
use tailcut_transport::http::{MOST_MODELS, models_in};

use super::photo::{Gives, Upload};
use super::{Response, json_response, to_json};
use crate::dispatch::Entry;
use crate::edge::infer::PARTIAL_MARGIN;
use crate::edge::photo::Shared;
use crate::edge::request::Request;
use crate::edge::{Caller, Edge};

#[derive(Serialize)]
struct Results<'a> {
    /// If no model has answered, the first one's refusal stands for the request.
    #[serde(flatten)]
    refusal: Option<serde_json::Value>,
    #[serde(serialize_with = "as_object")]
    results: Vec<(&'a str, Box<RawValue>)>,
}

fn as_object<S: serde::Serializer>(
    results: &[(&str, Box<RawValue>)],
    to: S,
) -> Result<S::Ok, S::Error> {
    to.collect_map(results.iter().map(|(name, result)| (name, result)))
}

/// `list` has each as `MODEL` or `MODEL/VERSION`.
pub async fn answer(
    edge: &Edge,
    list: &str,
    upload: Upload,
    file: Bytes,
    mut caller: Caller,
) -> Result<Response, Error> {
    let names = Vec::from_iter(list.split(',').map(str::trim).take(MOST_MODELS + 1));
    let is_odd = |at: usize| names[at].is_empty() || names[..at].contains(&names[at]);
    if names.len() > MOST_MODELS || (0..names.len()).any(is_odd) {
        return Err(Error::bad_input(format!(
            "`models` is `{list:.64}`; name 1 to {MOST_MODELS} different ones, as in `models=a,b`"
        )));
    }
    let mut requests = Vec::new();
    for (part, (model, version)) in models_in(list).enumerate() {
        let catalog = edge.catalog_for_part(&caller, part);
        requests.push(match upload.request(&catalog, model, version, file.clone(), true) {
            // A mistake is the whole request's. A model that is still loading is not.
            Err(error) if !matches!(error.reason, Reason::Refused(_)) => return Err(error),
            request => request,
        });
    }

    // It is freed once it has been decoded.
    drop(file);

    caller.arrived = caller.uploaded;
    let timeout_of =
        |it: &Request| it.options.timeout().unwrap_or_else(|| edge.timeout_of(&it.bundle));
    let timeouts =
        Vec::from_iter(requests.iter().map(|it| it.as_ref().ok().map(|it| timeout_of(&it.0))));
    let longest = timeouts.iter().flatten().copied().max().unwrap_or(edge.settings.deadline());
    caller.due.set(caller.arrived + longest);
    caller.proxy_call.as_ref().inspect(|it| it.set_deadline(caller.arrived + longest));
    // The others' answers must not be lost by waiting for one that is given up on.
    let most = if names.len() > 1 { longest - longest / PARTIAL_MARGIN } else { longest };

    let shared = Arc::new(Shared::new(requests.iter().flatten().map(|it| it.0.bundle.clone())));
    let mut parts = Vec::from_iter(requests.into_iter().enumerate());
    // The first to need the pixels decodes them, so let that be one with time for it.
    parts.sort_by_key(|&(part, _)| Reverse(timeouts[part]));
    let ask = |(part, request): (usize, Result<(Request, Gives), Error>)| {
        let (caller, upload) = (caller.for_part(part, edge), &upload);
        let (timeout, shared) = (timeouts[part].map(|it| it.min(most)), Some(shared.clone()));
        async move {
            let (entry, due) = (caller.entry.clone(), caller.due.clone());
            let answer = async {
                let (request, gives) = request?;
                upload
                    .answer(
                        edge,
                        Request { shared, ..request },
                        gives,
                        Caller { timeout, ..caller },
                    )
                    .await
            };
            (part, answer.await.map_err(|it| due.explain(it)).inspect_err(|it| entry.fail(it)))
        }
    };
    let mut outcomes = join_all(parts.into_iter().map(ask)).await;
    outcomes.sort_by_key(|&(part, _)| part);

    let refusal = outcomes[0].1.as_ref().err().filter(|_| outcomes.iter().all(|it| it.1.is_err()));
    let result = |(part, outcome): &(usize, Result<Box<RawValue>, Error>)| {
        let refusal = |it: &Error| RawValue::from_string(it.to_json()).expect("it is JSON");
        (names[*part], outcome.as_ref().map_or_else(refusal, Clone::clone))
    };
    let mut body = to_json(&Results {
        refusal: refusal.map(|it| serde_json::from_str(&it.to_json()).expect("it is JSON")),
        results: outcomes.iter().map(result).collect(),
    });
    body.push(b'\n');
    let mut response = json_response(StatusCode::OK, body);
    if let Some((word, status, _)) = refusal.map(|it| it.reason.codes()) {
        *response.status_mut() = status;
        response.headers_mut().insert("reason", HeaderValue::from_static(word));
    }
    Ok(response)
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
