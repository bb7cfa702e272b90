//! The bearer tokens that allow inference. Each names its tenant.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use sha2::{Digest, Sha256};
use tailcut_core::frontend::Tenant;

use crate::reload::{Reloading, read};

const SHORTEST_TOKEN: usize = 16;

pub struct Tokens(Reloading<Table>);

impl Tokens {
    /// `file` has a line `TENANT TOKEN` for each token.
    pub fn new(file: &Path) -> Result<Self> {
        let file = file.to_owned();
        let table = Reloading::new(vec![file.clone()], move || {
            Table::parse(&read(&file)?)
                .with_context(|| format!("cannot use the tokens in `{}`", file.display()))
        });
        table.map(Self)
    }

    pub fn name_of(&self, tenant: Tenant) -> Option<String> {
        self.0.get().1.get(&tenant).cloned()
    }

    /// The tenant that an `Authorization` header speaks for.
    pub fn tenant(&self, header: &[u8]) -> Option<Tenant> {
        self.0.get().tenant(header)
    }
}

/// Holds only digests. The lookup's timing depends on a digest, which says nothing of how close a
/// guess was.
struct Table(HashMap<[u8; 32], Tenant>, HashMap<Tenant, String>);

impl Table {
    /// No error quotes a line, since errors end up in logs.
    fn parse(text: &str) -> Result<Self> {
        let (mut table, mut names) = (HashMap::new(), HashMap::new());
        for (line, number) in text.lines().flat_map(|it| it.split('\r')).map(str::trim).zip(1..) {
            if line.is_empty() || line.starts_with('#') {
                continue;
            }
            let [tenant, token] = line.split_whitespace().collect::<Vec<_>>()[..] else {
                bail!("line {number} is not two words; write `TENANT TOKEN`");
            };
            ensure!(
                token.len() >= SHORTEST_TOKEN,
                "the token on line {number} is short enough to guess; make one with \
                 `openssl rand -hex 24`"
            );
            ensure!(
                table.insert(Sha256::digest(token).into(), tenant_of(tenant)).is_none(),
                "the token on line {number} is on an earlier line too; give each line its own"
            );
            names.insert(tenant_of(tenant), tenant.to_owned());
        }
        Ok(Self(table, names))
    }

    fn tenant(&self, header: &[u8]) -> Option<Tenant> {
        self.0.get(&Sha256::digest(token_in(header)?)[..]).copied()
    }
}

/// The token in an `Authorization` header, which can be spelt in many ways.
pub fn token_in(header: &[u8]) -> Option<&[u8]> {
    let (scheme, token) = header.split_at_checked("Bearer ".len())?;
    scheme.eq_ignore_ascii_case(b"Bearer ").then(|| token.trim_ascii())
}

/// From its name, so that a tenant stays the same when the file changes.
pub fn tenant_of(name: &str) -> Tenant {
    Tenant(u64::from_le_bytes(*Sha256::digest(name).first_chunk().expect("a digest is longer")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_names_its_tenant_and_nothing_close_to_it_does() {
        let text = "# a comment\nann 0123456789abcdef\n\nann 1123456789abcdef\nbo 2123456789abcdef";
        let table = Table::parse(text).unwrap();
        let tenant = |header: &str| table.tenant(header.as_bytes());
        let ann = tenant("Bearer 0123456789abcdef").unwrap();
        assert_eq!(tenant("bearer  1123456789abcdef"), Some(ann));
        assert_ne!(tenant("Bearer 2123456789abcdef").unwrap(), ann);
        for wrong in ["", "Bearer ", "Bearer 0123456789abcde", "Digest 0123456789abcdef"] {
            assert_eq!(tenant(wrong), None, "{wrong}");
        }
    }

    #[test]
    fn a_carriage_return_ends_a_comment() {
        let table = Table::parse("# a comment\rann 0123456789abcdef\r").unwrap();
        assert!(table.tenant(b"Bearer 0123456789abcdef").is_some());
    }

    #[test]
    fn errors_give_the_line_and_never_the_token() {
        for text in ["\nsecret", "\nann secret", "a secret0123456789\nb secret0123456789"] {
            let error = Table::parse(text).err().unwrap().to_string();
            assert!(error.contains("line 2") && !error.contains("secret"), "{error}");
        }
    }
}
