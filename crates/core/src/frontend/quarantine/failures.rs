//! The servers whose model raised an error for one input, or gave NaN.
//!
//! They go on serving, as far as we know. But a backend may die just after it has answered, so these
//! count among an input's two servers, and are remembered after its client has gone.

use super::losses::WAITED_FOR;
use crate::Time;
use crate::frontend::LinkId;
use crate::frontend::servers::Servers;

struct Failure {
    link: LinkId,
    at: Time,
    /// Whether the server has made sure that it was not its own doing.
    is_sure: bool,
    is_repeated: bool,
}

#[derive(Default)]
pub struct Failures(Vec<Failure>);

impl Failures {
    pub fn add(&mut self, link: LinkId, is_sure: bool, at: Time) {
        let is_repeated = self.0.extract_if(.., |failure| failure.link == link).count() > 0;
        self.0.push(Failure { link, at, is_sure, is_repeated });
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the input may be to blame.
    pub fn cast_doubt(&self, servers: &Servers) -> bool {
        self.believed(servers).next().is_some()
    }

    /// Whether it is. Where one server is not sure that takes a second, or if there is none, a second try.
    pub fn are_proof(&self, servers: &Servers) -> bool {
        self.believed(servers).any(|first| {
            first.is_sure
                || self.believed(servers).any(|second| second.link != first.link)
                || first.is_repeated && servers.healthy().all(|(link, _)| link == first.link)
        })
    }

    /// A server whose model fails on everything finds that out, and withdraws.
    fn believed(&self, servers: &Servers) -> impl Iterator<Item = &Failure> {
        self.0.iter().filter(|failure| servers.is_in_service(failure.link))
    }

    pub fn take_links(&mut self) -> Vec<LinkId> {
        self.0.drain(..).map(|failure| failure.link).collect()
    }

    pub fn forget_the_old(&mut self, now: Time) {
        self.0.retain(|failure| now < failure.at + WAITED_FOR);
    }
}
