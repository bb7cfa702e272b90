//! Holds back parity jobs while other threads encode them.

use std::collections::HashMap;
use std::io;

use tailcut_bundle::Input;
use tailcut_core::frontend::LinkId;
use tailcut_core::protocol::{JobId, ToServer};
use tokio::task::JoinSet;

#[derive(Default)]
pub struct Encoder {
    encoding: JoinSet<(LinkId, JobId)>,
    /// A job, and then its cancellation, which would do nothing if it reached the server first.
    held: HashMap<(LinkId, JobId), Vec<ToServer<Input>>>,
}

impl Encoder {
    /// Gives the message back if it can leave now.
    pub fn hold(&mut self, link: LinkId, message: ToServer<Input>) -> Option<ToServer<Input>> {
        let key = match &message {
            ToServer::Run(job) if !job.input.is_encoded() => {
                let (key, input) = ((link, job.id), job.input.clone());
                self.encoding.spawn_blocking(move || {
                    input.as_ref();
                    key
                });
                key
            }
            ToServer::Cancel(job) if self.held.contains_key(&(link, *job)) => (link, *job),
            _ => return Some(message),
        };
        self.held.entry(key).or_default().push(message);
        None
    }

    /// Waits for messages that can leave, unless none is held.
    pub async fn release(&mut self) -> Option<io::Result<(LinkId, Vec<ToServer<Input>>)>> {
        let encoded = self.encoding.join_next().await?.map_err(io::Error::other);
        Some(encoded.map(|key| (key.0, self.held.remove(&key).unwrap_or_default())))
    }
}
