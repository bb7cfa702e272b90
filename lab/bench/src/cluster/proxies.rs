//! For `--client tailcut`: a `tailcut proxy` for each frontend's share of the traffic, as a sidecar
//! would be. Each knows every frontend of the fleet, and no fault falls on them.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use tailcut_workload::Node;

use super::port::Port;
use super::process::Process;
use super::{Setup, die_with_parent};
use crate::footprint::Footprint;
use crate::hardware::Hardware;

#[derive(Default)]
pub struct Proxies(Vec<(Port, Process)>);

impl Proxies {
    /// `edge` is the folder of the frontends' certificate, if they have one.
    pub fn start(
        setup: &Setup,
        hardware: &Hardware,
        frontends: &[String],
        edge: Option<&Path>,
    ) -> Result<Self> {
        let scheme = if edge.is_some() { "https://" } else { "" };
        let frontends = Vec::from_iter(frontends.iter().map(|it| format!("{scheme}{it}")));
        let start = |home| {
            let machine = hardware.proxy(home);
            let port = Port::reserve_on(machine)?;
            let mut command = match setup.other_proxy {
                None => die_with_parent::command(setup.program()?)?,
                Some(_) => die_with_parent::command("sh")?,
            };
            match setup.other_proxy {
                None => command.arg("proxy"),
                Some(other) => command.arg("-c").arg(format!("exec {other}")),
            };
            command.env("TAILCUT_FRONTENDS", frontends.join(","));
            command.env("TAILCUT_HTTP", port.address.to_string());
            command.envs(edge.map(|folder| ("TAILCUT_FRONTENDS_CA", folder.join("ca.crt"))));
            let zone = setup.workload.fleet.zone_name(Node::Frontend(home));
            command.envs(zone.map(|zone| ("TAILCUT_ZONE", zone)));
            let log = setup.dir.join(format!("logs/proxy-{home}.log"));
            Ok((
                port,
                machine.run(|| Process::spawn(command, &log)).context("cannot start a proxy")?,
            ))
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
