//! The control plane's own connections to servers: to push an epoch, and to see a process end.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tailcut_core::protocol::{ToFrontend, ToServer, Update};
use tailcut_core::{Digest, Output};
use tailcut_secure::{Dialer, Stream};
use tailcut_wire::{Link, LinkError, prepare_socket};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};

use crate::records::{Announcement, Contents, Epoch, LeaseState, Member};
use crate::store::Store;

/// How long a server gives its store to contradict what was pushed.
pub const TIME_TO_CONTRADICT: Duration = Duration::from_secs(2);
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// It covers that time, and the server's [grace](crate::GRACE).
const PUSH_TIMEOUT: Duration = Duration::from_secs(8);
const PUSH_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// Each takes two descriptors, and a command may have only 1,024.
pub const CALLS_AT_ONCE: usize = 256;

/// What a frontend sends a server in place of an epoch.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    /// Repeated while it has none. It would then not hear that a model has moved, so servers keep those
    /// that have.
    Lease(LeaseState),
    /// The frontend's process, whose end alone will close this link. `None` takes that back.
    ClosesWith(Option<String>),
}

impl Notice {
    pub fn message(&self) -> ToServer<&'static [u8]> {
        ToServer::Epochs(serde_json::to_vec(self).expect("it has no maps").into())
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok()
    }
}

struct ServerLink {
    /// A duplicate of the link's socket, to wait on.
    socket: TcpStream,
    link: Link<Stream>,
    announcement: Option<Announcement>,
    offered: Option<Vec<Digest>>,
}

impl ServerLink {
    /// Fails unless this very process answers at its address.
    async fn open(dialer: &Dialer, server: &Member) -> Result<Self> {
        let open = async {
            let stream = dialer.dial(&server.address).await?;
            prepare_socket(stream.socket())?;
            let socket = TcpStream::from_std(stream.socket().try_clone()?)?;
            let link = Link::dialled(stream);
            let mut new = Self { socket, link, announcement: None, offered: None };
            while new.offered.is_none() {
                new.hear().await?;
            }
            anyhow::Ok(new)
        };
        let new = timeout(DIAL_TIMEOUT, open).await??;
        let process = new.announcement.as_ref().map(|it| &it.process);
        ensure!(process == server.process.as_ref(), "another process has its address");
        Ok(new)
    }

    /// Sends what is queued, and waits for the server to send anything.
    async fn hear(&mut self) -> Result<(), LinkError> {
        self.link.flush()?;
        self.socket.readable().await?;
        let note = |message: ToFrontend<Output>| match message.update {
            Update::Epochs(bytes) => self.announcement = Announcement::decode(&bytes),
            Update::Serving { bundles, .. } => self.offered = Some(bundles),
            _ => {}
        };
        let receive = || match self.link.receive(&mut [0; 1 << 14], note) {
            Ok(0) => Err(ErrorKind::WouldBlock.into()),
            received => Ok(received.map(drop)),
        };
        self.socket.try_io(Interest::READABLE, receive).unwrap_or(Ok(()))
    }
}

pub async fn answers(dialer: &Dialer, server: &Member) -> bool {
    ServerLink::open(dialer, server).await.is_ok()
}

/// What the server announces now, if it can be reached.
pub async fn announcement_of(dialer: &Dialer, server: &Member) -> Option<Announcement> {
    ServerLink::open(dialer, server).await.ok()?.announcement
}

/// A link whose closing tells the server that we have ended, until this is dropped.
struct Watched(ServerLink);

impl Drop for Watched {
    fn drop(&mut self) {
        // The link is idle, so this fails only if it is broken, and the server then sees no clean end.
        let link = &mut self.0.link;
        let _ = link.send(&Notice::ClosesWith(None).message()).and_then(|_| link.flush());
    }
}

/// Holds an idle link to a server until that closes it, and says whether this proves its end. The
/// server sees the end of our `process` in the same way.
///
/// A server never closes such a link while it runs, and a firewall resets or drops it. A proxy in
/// between could close it, but the server would then have seen it come from another address.
pub async fn watch_for_end(
    dialer: &Dialer,
    server: &Member,
    process: Option<String>,
) -> Result<bool> {
    let link = ServerLink::open(dialer, server).await?;
    let ours = link.socket.local_addr()?;
    let theirs = link.announcement.as_ref().and_then(|it| it.peer);
    if theirs.is_none_or(|it| (it.ip().to_canonical(), it.port()) != (ours.ip(), ours.port())) {
        return Ok(false);
    }
    let mut watched = Watched(link);
    watched.0.link.send(&Notice::ClosesWith(process).message())?;
    loop {
        match watched.0.hear().await {
            Err(LinkError::Closed) => return Ok(true),
            heard => heard?,
        }
    }
}

/// The bundles that the server serves, if it answers.
pub async fn offered_by(dialer: &Dialer, server: &Member) -> Option<Vec<Digest>> {
    ServerLink::open(dialer, server).await.ok()?.offered
}

#[derive(Clone, Copy, PartialEq)]
pub enum Reply {
    None,
    /// The process is alive, and has not taken the epoch in.
    Ignored,
    Acknowledged,
}

/// Tells these servers of the store's epoch on their own ports.
pub async fn push(store: &dyn Store, dialer: &Dialer, servers: &[&Member]) -> Result<Vec<Reply>> {
    if servers.is_empty() {
        return Ok(Vec::new());
    }
    let push = Push::new(&Contents::read(store).await?, store.admin_token())?;
    let pushes = Vec::from_iter(servers.iter().map(|server| push.send_to(dialer, server)));
    Ok(stream::iter(pushes).buffered(CALLS_AT_ONCE).collect().await)
}

struct Push {
    epoch: Epoch,
    signed: Arc<[u8]>,
}

impl Push {
    fn new(contents: &Contents, admin_token: Option<&str>) -> Result<Self> {
        let epoch = contents.epoch();
        let signer = contents.key.clone().unwrap_or_default().signer(admin_token)?;
        Ok(Self { signed: signer.sign(&epoch)?, epoch })
    }

    async fn send_to(&self, dialer: &Dialer, server: &Member) -> Reply {
        let Ok(link) = ServerLink::open(dialer, server).await else { return Reply::None };
        match timeout(PUSH_TIMEOUT, self.repeat_on(link)).await {
            Ok(Ok(())) => Reply::Acknowledged,
            Ok(Err(_)) => Reply::None,
            Err(_) => Reply::Ignored,
        }
    }

    async fn repeat_on(&self, mut server: ServerLink) -> Result<()> {
        let mut due = Instant::now();
        loop {
            if server.announcement.as_ref().is_some_and(|it| it.epoch.acknowledges(&self.epoch)) {
                return Ok(());
            }
            if due <= Instant::now() {
                due = Instant::now() + PUSH_AGAIN_AFTER;
                server.link.send(&ToServer::<&[u8]>::Epochs(self.signed.clone()))?;
            }
            timeout_at(due, server.hear()).await.unwrap_or(Ok(()))?;
        }
    }
}
