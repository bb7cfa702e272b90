//! Evidence that a node's process has ended, which only its own machine can give.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpSocket, lookup_host};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Process {
    host: Option<String>,
    /// The kernel's boot and the namespaces, outside of which the fields below mean nothing.
    scope: Option<String>,
    pid: u32,
    /// In the kernel's ticks. It tells this process from a later one with its number.
    began: Option<u64>,
}

impl Process {
    pub fn ours() -> Self {
        let pid = std::process::id();
        let began = state_of(pid).map(|state| state.began);
        Self { host: kernel("hostname"), scope: our_scope(), pid, began }
    }

    /// Whether `we` can show that it has. It took connections at `address`.
    pub async fn has_ended(&self, address: &str, we: &Self) -> bool {
        if self.is_beside(we) {
            self.is_gone()
        } else {
            // Our machine or its container may have been started again.
            let is_our_host = self.host.is_some() && self.host == we.host;
            // But each container of a running machine has a loopback of its own.
            let may_be_anothers =
                is_on_loopback(address) && self.boot().is_some() && self.boot() == we.boot();
            is_our_host && !may_be_anothers && is_ours_and_free(address).await
        }
    }

    /// The same, for one whose address says nothing.
    pub fn has_ended_beside(&self, we: &Self) -> bool {
        self.is_beside(we) && self.is_gone()
    }

    fn boot(&self) -> Option<&str> {
        self.scope.as_ref()?.split(' ').next()
    }

    fn is_beside(&self, we: &Self) -> bool {
        self.scope.is_some() && self.scope == we.scope
    }

    pub fn is_on_another_host_than(&self, other: &Self) -> bool {
        self.host != other.host
    }

    fn is_gone(&self) -> bool {
        if let Some(now) = state_of(self.pid) {
            return now.has_exited || self.began.is_some_and(|began| began != now.began);
        }
        // `/proc` may hide the processes of other users.
        let pid = self.pid.try_into().ok().and_then(Pid::from_raw);
        pid.is_some_and(|pid| test_kill_process(pid) == Err(Errno::SRCH))
    }
}

struct State {
    /// Its parent has not collected it yet.
    has_exited: bool,
    began: u64,
}

fn state_of(pid: u32) -> Option<State> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The state is the third field and the start the 22nd. The second is a name, and may hold anything.
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    Some(State { has_exited: fields.next()? == "Z", began: fields.nth(18)?.parse().ok()? })
}

fn kernel(setting: &str) -> Option<String> {
    Some(fs::read_to_string(format!("/proc/sys/kernel/{setting}")).ok()?.trim().to_owned())
}

fn our_scope() -> Option<String> {
    let link = |path| Some(fs::read_link(path).ok()?.to_str()?.to_owned());
    // A `/proc` that was mounted in another namespace numbers the processes in its own way.
    link("/proc/self").filter(|pid| *pid == std::process::id().to_string())?;
    let (boot, pids) = (kernel("random/boot_id")?, link("/proc/self/ns/pid")?);
    Some(format!("{boot} {pids} {}", link("/proc/self/ns/time").unwrap_or_default()))
}

/// Every machine has those addresses to itself.
pub fn is_on_loopback(address: &str) -> bool {
    address.starts_with("localhost:")
        || address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback())
}

/// No firewall has a say in this. We do not listen, so a node that starts meanwhile still can.
async fn is_ours_and_free(address: &str) -> bool {
    let Ok(addresses) = lookup_host(address).await.map(Vec::from_iter) else { return false };
    let bind = |&address: &SocketAddr| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)
    };
    let bound = Vec::from_iter(addresses.iter().map(bind));
    let is_taken = |it: &io::Error| it.kind() == ErrorKind::AddrInUse;
    bound.iter().any(Result::is_ok) && !bound.iter().any(|it| it.as_ref().is_err_and(is_taken))
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::Duration;

    use tokio::net::TcpListener;

    use super::*;

    const CLOSED: &str = "127.0.0.1:0";

    #[tokio::test]
    async fn a_process_beside_us_has_ended_once_it_has_exited_whatever_its_port_says() {
        let we = Process::ours();
        assert!(!we.has_ended(CLOSED, &we).await);
        let had_our_number = Process { began: we.began.map(|it| it + 1), ..we.clone() };
        assert!(had_our_number.has_ended(CLOSED, &we).await);

        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let began = state_of(child.id()).map(|state| state.began);
        let it = Process { pid: child.id(), began, ..we.clone() };
        assert!(!it.has_ended(CLOSED, &we).await);
        child.kill().unwrap();
        let has_ended = async {
            while !it.has_ended(CLOSED, &we).await {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), has_ended).await.unwrap();
        child.wait().unwrap();
        assert!(it.has_ended(CLOSED, &we).await);
    }

    #[tokio::test]
    async fn one_that_we_cannot_see_has_ended_only_if_our_host_has_its_address_free() {
        let we = Process::ours();
        let hidden = Process { scope: Some("another boot".into()), ..we.clone() };
        assert!(hidden.has_ended(CLOSED, &we).await);
        let listener = TcpListener::bind(CLOSED).await.unwrap();
        assert!(!hidden.has_ended(&listener.local_addr().unwrap().to_string(), &we).await);

        let distant = Process { host: Some("another host".into()), ..hidden };
        assert!(!distant.has_ended(CLOSED, &we).await);
        let unknown = Process::default();
        assert!(!unknown.has_ended(CLOSED, &unknown).await);
    }
}
