//! How a node or an operator proves itself to etcd, whose users and roles decide what each may write.

use std::convert::Infallible;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Result, ensure};

/// Any node can try guesses at the token against the [store's key](crate::records::StoreKey), unseen.
const SHORTEST_TOKEN: usize = 24;

#[derive(Clone, Default, PartialEq, clap::Args)]
pub struct Credentials {
    /// Use mutual TLS with etcd and the other nodes. The folder holds ca.crt, tls.crt and tls.key
    // Keeps strangers from joining the fleet or reading its traffic. Off, as it needs your
    // certificates. It took a frontend from 33 to 38 us a query. Turn it on whenever nodes listen
    // beyond loopback (journal 053).
    #[arg(long, env = "TAILCUT_CLUSTER_TLS", value_name = "DIR")]
    pub cluster_tls: Option<PathBuf>,
    /// Allows deploying and rolling out: the password of etcd's user `tailcut-admin`. Prefer the
    /// environment variable, as other users of a machine can read flags
    #[arg(long, env = "TAILCUT_ADMIN_TOKEN", hide_env_values = true, value_name = "TOKEN")]
    #[arg(requires = "cluster_tls", value_parser = without_line_ending)]
    pub admin_token: Option<String>,
    /// Use this release of etcd, such as 3.5.1, though it is known to lose writes or to let roles
    /// be bypassed. `no-roles` lets a node use an etcd in which any certificate may change a model
    // Saves upgrading etcd, and gains nothing that was measured. Off, as 3.5.1 lost 2 of 520
    // confirmed writes when it was killed. Use it only for a store that you can afford to lose
    // (journals 208 and 297).
    #[arg(long, env = "TAILCUT_ALLOW_ETCD", value_name = "RELEASE", value_delimiter = ',')]
    pub allow_etcd: Vec<String>,
    /// Nothing that is written is confirmed to a user, so etcd may lose it.
    #[arg(skip)]
    pub confirms_nothing: bool,
}

impl Credentials {
    /// A value of `allow_etcd`, for a fleet that is thrown away.
    pub const NO_ROLES: &str = "no-roles";

    pub(super) fn check_admin_token(&self) -> Result<()> {
        ensure!(
            self.admin_token.as_ref().is_none_or(|token| token.len() >= SHORTEST_TOKEN),
            "the admin token has under {SHORTEST_TOKEN} characters, so any node could guess it\n\
             hint: make one with `openssl rand -hex 24`, and set it with `etcdctl user passwd \
             tailcut-admin`; see docs/security.md"
        );
        Ok(())
    }
}

/// A Kubernetes secret that was made from a file keeps that file's last newline.
fn without_line_ending(token: &str) -> Result<String, Infallible> {
    Ok(token.trim_end_matches(['\r', '\n']).into())
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials")
            .field("cluster_tls", &self.cluster_tls)
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn a_token_is_the_same_with_its_files_line_ending() {
        for given in ["a b", "a b\n", "a b\r\n"] {
            let flags = ["tailcut", "--cluster-tls=dir", "--admin-token", given];
            let matches =
                Credentials::augment_args(Command::new("tailcut")).get_matches_from(flags);
            assert_eq!(
                Credentials::from_arg_matches(&matches).unwrap().admin_token.unwrap(),
                "a b"
            );
        }
    }
}
