//! An inference request that has been parsed, whichever transport brought it.

use std::time::Duration;

use bytes::Bytes;
use tailcut_observe::trace::Parent;

use super::batch::Batch;
use super::options::Options;
use super::question::Question;
use super::reply::Reply;
use super::{Caller, Edge};
use tailcut_transport::error::Error;

pub enum Request {
    Rows(Batch),
    /// Their files.
    Photos(Question, Vec<Bytes>),
}

impl Request {
    pub fn options(&mut self) -> &mut Options {
        let (Self::Rows(Batch { question, .. }) | Self::Photos(question, _)) = self;
        &mut question.options
    }
}

/// What a transport says of a request from outside its `body`.
pub struct Envelope {
    pub body: Bytes,
    pub caller: Caller,
    pub timeout: Option<Duration>,
    pub trace_parent: Option<Parent>,
}

impl Edge {
    /// Gives the response that `write` makes of the request's reply.
    pub(super) async fn answer<T: Send + 'static>(
        &self,
        mut request: Request,
        envelope: Envelope,
        write: impl FnOnce(Reply) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let Envelope { body, caller, timeout, trace_parent } = envelope;
        let options = request.options();
        options.timeout = options.timeout.into_iter().chain(timeout).min();
        options.trace_parent = trace_parent;
        let (batch, caller) = match request {
            Request::Rows(mut batch) => {
                batch.hold(self.memory_of(caller.tenant), body)?;
                (batch, caller)
            }
            Request::Photos(question, files) => {
                // A call's own deadline counts from its start, as its client counts it.
                let caller = if timeout.is_some() { caller } else { caller.of_photo() };
                let batch = Box::pin(self.decode_photos(question, files, &caller)).await?;
                drop(body);
                (batch, caller)
            }
        };
        self.infer(batch, &caller, write).await
    }
}
