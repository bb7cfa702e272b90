//! An authority that lasts for one run, made as in step 1 of `docs/security.md`.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

const NEW_KEY: &str = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30";

pub struct Authority {
    /// Holds `ca.crt`, and a folder for each certificate.
    pub dir: PathBuf,
}

impl Authority {
    /// Comes with the folders `server`, `frontend` and `operator`.
    pub fn create(dir: &Path) -> Result<Self> {
        let authority = Self { dir: std::path::absolute(dir)? };
        fs::create_dir_all(dir)?;
        authority.openssl(
            "-subj /CN=tailcut-ca -keyout ca.key -out ca.crt -addext keyUsage=critical,keyCertSign",
        )?;
        for name in ["server", "frontend", "operator"] {
            authority.certify(name, [])?;
        }
        Ok(authority)
    }

    /// Returns the new certificate's folder.
    pub fn certify(&self, name: &str, hosts: impl IntoIterator<Item = IpAddr>) -> Result<PathBuf> {
        let folder = self.dir.join(name);
        fs::create_dir_all(&folder)?;
        fs::copy(self.dir.join("ca.crt"), folder.join("ca.crt"))?;
        let hosts = String::from_iter(hosts.into_iter().map(|host| format!(",IP:{host}")));
        self.openssl(&format!(
            "-subj /CN=tailcut-{name} -CA ca.crt -CAkey ca.key -keyout {name}/tls.key \
             -out {name}/tls.crt -addext basicConstraints=critical,CA:FALSE \
             -addext extendedKeyUsage=serverAuth,clientAuth \
             -addext subjectAltName=DNS:{name}.tailcut{hosts}"
        ))?;
        Ok(folder)
    }

    fn openssl(&self, flags: &str) -> Result<()> {
        const CANNOT: &str = "cannot make certificates for `fleet.tls`\nhint: install OpenSSL 3";
        let mut openssl = Command::new("openssl");
        openssl.args(NEW_KEY.split(' ').chain(flags.split(' '))).current_dir(&self.dir);
        let ran = openssl.output().context(CANNOT)?;
        ensure!(ran.status.success(), "{CANNOT}\n{}", String::from_utf8_lossy(&ran.stderr));
        Ok(())
    }
}
