//! The rule for listening beyond loopback.

use std::net::SocketAddr;

use anyhow::{Result, ensure};

#[derive(Clone, Debug, clap::Args)]
pub struct Exposure {
    /// Listen beyond loopback without TLS or tokens. Anyone on the network can then read queries
    /// and send their own
    // Saves certificates, and the 40% more CPU that TLS and tokens cost a frontend. Off, so that
    // nobody opens a fleet by accident. Use it only on a network that you trust (journals 053 and
    // 306).
    #[arg(long, env = "TAILCUT_INSECURE", value_parser = clap::builder::BoolishValueParser::new())]
    insecure: bool,
}

impl Exposure {
    pub fn needs_guards(&self, address: SocketAddr) -> bool {
        !self.insecure && !address.ip().to_canonical().is_loopback()
    }

    /// `guards` are the flags that would protect `address`, each with whether it was given.
    pub fn check(&self, address: SocketAddr, guards: &[(&str, bool)]) -> Result<()> {
        let missing = guards.iter().filter(|(_, given)| !given);
        let missing: Vec<_> = missing.map(|(flag, _)| format!("`{flag}`")).collect();
        if missing.is_empty() || address.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        let missing = missing.join(" and ");
        ensure!(
            self.insecure,
            "{address} can be reached from other machines, and is not protected\n\
             hint: pass {missing} (see docs/security.md), or `--insecure` on a network that you trust"
        );
        tracing::warn!("listening on {address} without {missing}, because of `--insecure`");
        Ok(())
    }
}
