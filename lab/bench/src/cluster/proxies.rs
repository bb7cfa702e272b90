//! For `--client tailcut`: a `tailcut proxy` for each frontend's share of the traffic, as a sidecar
//! would be. Each knows every frontend of the fleet, and no fault falls on them.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use tailcut_workload::Node;

use super::footprint::Footprint;
use super::port::Port;
use super::process::Process;
use super::{Setup, die_with_parent};

#[derive(Default)]
pub struct Proxies(Vec<(Port, Process)>);

impl Proxies {
    pub fn start(setup: &Setup, frontends: &[String]) -> Result<Self> {
        let start = |home| {
            let port = Port::reserve()?;
            let mut command = match setup.other_proxy {
                None => die_with_parent::command(std::env::current_exe()?)?,
                Some(_) => die_with_parent::command("sh")?,
            };
            match setup.other_proxy {
                None => command.arg("proxy"),
                Some(other) => command.arg("-c").arg(format!("exec {other}")),
            };
            command.env("TAILCUT_FRONTENDS", frontends.join(","));
            command.env("TAILCUT_HTTP", port.address.to_string());
            let zone = setup.workload.fleet.zone_name(Node::Frontend(home));
            command.envs(zone.map(|zone| ("TAILCUT_ZONE", zone)));
            let log = setup.dir.join(format!("logs/proxy-{home}.log"));
            Ok((port, Process::spawn(command, &log).context("cannot start a proxy")?))
        };
        setup.clients_here().map(start).collect::<Result<_>>().map(Self)
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.0.iter().map(|(port, _)| port.address).collect()
    }

    pub fn footprint(&self) -> Footprint {
        self.0
            .iter()
            .map(|(_, process)| process.footprint())
            .fold(Footprint::default(), Footprint::plus)
    }

    /// Reports each proxy that has exited since the last call.
    pub fn crashes(&mut self) -> Vec<String> {
        let mut crashes = Vec::new();
        self.0.retain_mut(|(_, process)| {
            let Some(crash) = process.crash() else { return true };
            crashes.push(format!("a proxy ended with {crash}"));
            false
        });
        crashes
    }
}
