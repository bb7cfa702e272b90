//! Finds the frontends behind the names that were given, and follows them as they come and go.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use hyper::Uri;
use tokio::time::{sleep, timeout};

const LOOK_UP_EVERY: Duration = Duration::from_secs(2);
/// For a look-up that nothing else waits for.
const PATIENCE: Duration = Duration::from_secs(30);
/// Between two look-ups. With many hosts, each is looked up less often.
const LEAST_GAP: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Name {
    pub host: String,
    pub tls: bool,
    port: u16,
}

impl FromStr for Name {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = |uri: Uri| {
            let tls = ["http", "https"]
                .iter()
                .position(|&it| it == uri.scheme_str().unwrap_or("http"))?;
            let host = uri.host()?.trim_matches(['[', ']']).into();
            Some(Self { host, tls: tls == 1, port: uri.port_u16()? })
        };
        text.trim().parse().ok().and_then(parse).context("write each as `[https://]HOST:PORT`")
    }
}

/// Each frontend's address, and the name by which it was found.
pub type Found = BTreeMap<Arc<str>, Name>;

pub struct Names<R> {
    names: Vec<Name>,
    /// The addresses of each name's host, once it has been looked up. Many names may share one.
    hosts: BTreeMap<String, Option<BTreeSet<IpAddr>>>,
    resolve: R,
}

/// Asks the system's resolver, on another thread.
pub async fn resolve(host: String) -> io::Result<BTreeSet<IpAddr>> {
    Ok(tailcut_secure::look_up(&host, 0).await?.iter().map(SocketAddr::ip).collect())
}

impl<R, F> Names<R>
where
    R: Fn(String) -> F,
    F: Future<Output = io::Result<BTreeSet<IpAddr>>>,
{
    pub async fn look_up(names: Vec<Name>, resolve: R) -> Self {
        let mut hosts = BTreeMap::from_iter(names.iter().map(|name| (name.host.clone(), None)));
        let found = hosts.keys().map(|host| within(LOOK_UP_EVERY, resolve(host.clone())));
        let found = join_all(found).await;
        for ((host, known), found) in hosts.iter_mut().zip(found) {
            refresh(host, known, found);
        }
        Self { names, hosts, resolve }
    }

    /// Hosts take turns. Hundreds of look-ups at once, from every proxy on a machine, would keep
    /// its cores from the requests for longer than their deadline. But none waits for the one before to end.
    pub async fn follow(mut self, changed: impl Fn(Found)) {
        let hosts = self.hosts.keys().filter(|host| host.parse::<IpAddr>().is_err());
        let hosts = Vec::from_iter(hosts.cloned());
        let gap = (LOOK_UP_EVERY / hosts.len().max(1) as u32).max(LEAST_GAP);
        let turns = stream::iter(hosts.into_iter().cycle()).then(|it| sleep(gap).map(|()| it));
        let resolve = &self.resolve;
        let ask = |host: String| within(PATIENCE, resolve(host.clone())).map(|found| (host, found));
        let mut answers = pin!(turns.map(ask).buffer_unordered(usize::MAX));
        while let Some((host, found)) = answers.next().await {
            let known = self.hosts.get_mut(&host).expect("it came from there");
            if refresh(&host, known, found) {
                changed(self.found());
            }
        }
    }

    pub fn found(&self) -> Found {
        let mut found = Found::new();
        for name in &self.names {
            for &ip in self.hosts[&name.host].iter().flatten() {
                found.insert(SocketAddr::new(ip, name.port).to_string().into(), name.clone());
            }
        }
        found
    }
}

async fn within<T>(most: Duration, look_up: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(most, look_up).await?
}

/// Returns whether the addresses have changed. A host that fails keeps them, since frontends may
/// well outlive their name server.
fn refresh(
    host: &str,
    known: &mut Option<BTreeSet<IpAddr>>,
    found: io::Result<BTreeSet<IpAddr>>,
) -> bool {
    match found {
        Ok(found) => return known.replace(found) != *known,
        Err(error) if known.is_none() => {
            tracing::warn!("`{host}` has no address yet: {error}");
            *known = Some(BTreeSet::new());
        }
        Err(error) => tracing::debug!("cannot look up `{host}`: {error}"),
    }
    false
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::time::Instant;

    use tokio::sync::Notify;

    use super::*;

    #[tokio::test]
    async fn names_share_their_hosts_look_up_and_hosts_take_turns() {
        let name = |index| format!("host-{:02}:{}", index % 50, 7000 + index).parse().unwrap();
        let asked = RefCell::new(Vec::new());
        let resolve = |host: String| {
            asked.borrow_mut().push(Instant::now());
            let has_moved = host == "host-04" && asked.borrow().len() > 50;
            std::future::ready(Ok([IpAddr::from([10, 0, 0, has_moved.into()])].into()))
        };
        let names = Names::look_up((0..200).map(name).collect(), resolve).await;
        assert_eq!((names.found().len(), asked.borrow().len()), (200, 50));

        let changed = Notify::new();
        tokio::select! {
            biased;
            () = names.follow(|_| changed.notify_one()) => {}
            () = changed.notified() => {}
        }
        let asked = asked.take();
        assert_eq!(asked.len(), 55);
        assert!(asked[49..].windows(2).all(|pair| pair[1] - pair[0] >= LEAST_GAP));
    }
}
