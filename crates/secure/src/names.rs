//! Looks up hosts' names so that one that hangs holds up no other.
//!
//! The system's resolver blocks, and cannot be stopped. So each name has a thread of its own while it
//! is looked up, and whoever asks meanwhile shares that answer.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};

use tokio::sync::watch;

type Outcome = Result<Vec<SocketAddr>, Arc<io::Error>>;

static UNDER_WAY: Mutex<BTreeMap<String, watch::Receiver<Option<Outcome>>>> =
    Mutex::new(BTreeMap::new());

/// The addresses of a `host`, each with this `port`.
pub async fn look_up(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    if let Ok(ip) = host.parse::<IpAddr>() {
        return Ok(vec![(ip, port).into()]);
    }
    let mut outcome = ask(host);
    let outcome = outcome.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
    let mut found = outcome.expect("it has come").map_err(|it| io::Error::new(it.kind(), it))?;
    found.iter_mut().for_each(|it| it.set_port(port));
    Ok(found)
}

/// The same for `HOST:PORT`.
pub(crate) async fn addresses_of(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let odd = || io::Error::new(io::ErrorKind::InvalidInput, "its address is not `HOST:PORT`");
    let (host, port) = parts.ok_or_else(odd)?;
    look_up(host, port).await
}

fn ask(host: &str) -> watch::Receiver<Option<Outcome>> {
    let mut under_way = UNDER_WAY.lock().unwrap();
    if let Some(outcome) = under_way.get(host) {
        return outcome.clone();
    }
    let ((sender, outcome), host) = (watch::channel(None), host.to_owned());
    under_way.insert(host.clone(), outcome.clone());
    drop(under_way);
    let resolve = move || {
        let found = (&*host, 0).to_socket_addrs().map(Vec::from_iter);
        UNDER_WAY.lock().unwrap().remove(&host);
        sender.send_replace(Some(found.map_err(Arc::new)));
    };
    // At a limit on processes, it waits for the thread that the runtime keeps.
    if std::thread::Builder::new().name("look-up".into()).spawn(resolve.clone()).is_err() {
        tokio::task::spawn_blocking(resolve);
    }
    outcome
}
