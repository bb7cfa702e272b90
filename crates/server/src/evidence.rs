//! Disputed inputs, for a frontend that takes over a recheck from the one that began it.

use std::collections::VecDeque;
use std::sync::Arc;

use tailcut_bundle::Bundle;
use tailcut_core::{Code, Digest, Fingerprint};

const MOST_KEPT: usize = 16;
/// No larger input fits in a server's message.
const MOST_BYTES: usize = 4_000_000;

struct Evidence {
    name: Fingerprint,
    input: Arc<[u8]>,
}

#[derive(Default)]
pub struct KeptEvidence(VecDeque<(Digest, Evidence)>);

impl KeptEvidence {
    pub fn keep(&mut self, bundle: &Bundle, input: &Arc<[u8]>) {
        let fits = input.len() <= MOST_BYTES;
        if let Some(name) =
            bundle.to_input(input).filter(|_| fits).map(|it| bundle.fingerprint(&it))
        {
            self.forget(name);
            self.0.truncate(MOST_KEPT - 1);
            self.0.push_front((bundle.digest(), Evidence { name, input: input.clone() }));
        }
    }

    pub fn forget(&mut self, name: Fingerprint) {
        self.0.retain(|it| it.1.name != name);
    }

    pub fn inputs(&self, bundle: Digest) -> impl Iterator<Item = Arc<[u8]>> {
        self.0.iter().filter(move |it| it.0 == bundle).map(|it| it.1.input.clone())
    }
}
