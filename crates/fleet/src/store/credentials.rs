//! How a node or an operator proves itself to etcd, whose users and roles decide what each may write.

use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use etcd_client::{Certificate, ConnectOptions, Identity, TlsOptions};
use tailcut_secure::{Pems, Reloading};

/// The etcd user whose password is the admin token. Without the token, the user is the common name
/// of the certificate.
const ADMIN_USER: &str = "tailcut-admin";

#[derive(Clone, Default, PartialEq, clap::Args)]
pub struct Credentials {
    /// Use mutual TLS with etcd and the other nodes. The folder holds ca.crt, tls.crt and tls.key
    #[arg(long, env = "TAILCUT_CLUSTER_TLS", value_name = "DIR")]
    pub cluster_tls: Option<PathBuf>,
    /// Allows deploying and rolling out: the password of etcd's user `tailcut-admin`. Prefer the
    /// environment variable, as other users of a machine can read flags
    #[arg(long, env = "TAILCUT_ADMIN_TOKEN", hide_env_values = true, value_name = "TOKEN")]
    #[arg(requires = "cluster_tls")]
    pub admin_token: Option<String>,
}

impl Credentials {
    /// A bad file is an error now. Later, the last good ones stay in use.
    pub(super) fn login(&self) -> Result<Login> {
        let pems = self.cluster_tls.as_deref().map(Pems::follow).transpose()?;
        Ok(Login { pems, admin_token: self.admin_token.clone() })
    }
}

pub(super) struct Login {
    pems: Option<Reloading<Pems>>,
    admin_token: Option<String>,
}

impl Login {
    pub fn connect_options(&self) -> ConnectOptions {
        let mut options = ConnectOptions::new();
        if let Some(pems) = &self.pems {
            let pems = pems.get();
            let Pems { certificate, key, authority } = &**pems;
            let tls = TlsOptions::new().ca_certificate(Certificate::from_pem(authority));
            options = options.with_tls(tls.identity(Identity::from_pem(certificate, key)));
        }
        if let Some(token) = &self.admin_token {
            options = options.with_user(ADMIN_USER, token).with_auto_token_refresh(true);
        }
        options
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials")
            .field("cluster_tls", &self.cluster_tls)
            .finish_non_exhaustive()
    }
}
