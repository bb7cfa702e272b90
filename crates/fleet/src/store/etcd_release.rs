//! The releases of etcd that cannot keep our promises, and how to find out which one a member runs.

use std::time::Duration;

use anyhow::{Result, bail};
use reqwest::{Certificate, Identity};
use serde::Deserialize;
use tailcut_secure::Pems;

/// The name of a release that its member would not tell us.
pub const UNKNOWN: &str = "unknown";
/// The first release of each series in which no user can get round its role (etcd's pull requests
/// 23026, 22867 and 23024). The series before 3.5 have none.
const FIRST_WITH_SOUND_ROLES: [[u32; 3]; 3] = [[3, 5, 37], [3, 6, 18], [3, 7, 5]];
const ASK_TIMEOUT: Duration = Duration::from_secs(2);

/// What is asked of etcd.
#[derive(Clone, Copy)]
pub struct Needs {
    pub lasting_writes: bool,
    pub roles: bool,
}

/// Refuses a release that is known to fall short, unless the operator has `allowed` it by name.
pub fn check(endpoint: &str, release: &str, needs: Needs, allowed: &[String]) -> Result<()> {
    let numbers = numbers(release);
    let loses_writes = matches!(numbers, Some([3, 5, 0..=2]));
    let flaws = [
        (needs.lasting_writes && loses_writes, "can lose a write that it has confirmed"),
        (
            needs.roles && !numbers.is_some_and(has_sound_roles),
            "may let any certificate of the cluster change a version",
        ),
    ];
    let flaws = Vec::from_iter(flaws.iter().filter(|(has, _)| *has).map(|(_, flaw)| *flaw));
    if flaws.is_empty() || allowed.iter().any(|it| it == release) {
        return Ok(());
    }
    bail!(
        "the etcd at {endpoint} is release {release}, which {}\n\
         hint: run 3.5.37, 3.6.18, 3.7.5 or a later one of its series. To take the risk, as for a \
         store that will be thrown away, pass `--allow-etcd {release}`",
        flaws.join(", and ")
    )
}

/// The others can panic when a client times out or ends during a transaction that only reads (etcd's
/// issues 14110 and 14891).
pub fn survives_batched_reads(release: &str) -> bool {
    !matches!(numbers(release), None | Some([3, 4, 0..=22] | [3, 5, 0..=6]))
}

fn numbers(release: &str) -> Option<[u32; 3]> {
    let numbers = release.split(['.', '-', '+']).take(3).map(|number| number.parse().ok());
    numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
}

fn has_sound_roles(release: [u32; 3]) -> bool {
    let [.., newest] = FIRST_WITH_SOUND_ROLES;
    let first = FIRST_WITH_SOUND_ROLES.into_iter().find(|first| first[..2] == release[..2]);
    release >= first.unwrap_or(newest)
}

/// Asks over HTTPS, since with roles many releases give their status over gRPC only to `root`.
pub async fn ask(endpoint: &str, pems: &Pems) -> Result<String> {
    #[derive(Deserialize)]
    struct Version {
        etcdserver: String,
    }
    let client = reqwest::Client::builder()
        .tls_certs_only(Certificate::from_pem_bundle(&pems.authority)?)
        .identity(Identity::from_pem(&[&pems.certificate[..], b"\n", &pems.key].concat())?)
        .http1_only()
        .no_proxy()
        .timeout(ASK_TIMEOUT)
        .build()?;
    let reply = client.get(format!("https://{endpoint}/version")).send().await?.bytes().await?;
    Ok(serde_json::from_slice::<Version>(&reply)?.etcdserver)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refused(releases: &str, lasting_writes: bool, roles: bool) -> Vec<&str> {
        let needs = Needs { lasting_writes, roles };
        releases.split(' ').filter(|release| check("etcd", release, needs, &[]).is_err()).collect()
    }

    #[test]
    fn three_releases_lose_writes() {
        let releases = "3.4.23 3.5.0-rc.1 3.5.1 3.5.2 3.5.3 3.5.21 3.6.0 unknown";
        assert_eq!(refused(releases, true, false), ["3.5.0-rc.1", "3.5.1", "3.5.2"]);
    }

    #[test]
    fn reads_are_batched_only_for_releases_that_are_known_to_survive_it() {
        let releases = "3.4.23 3.5.0-rc.1 3.5.6 3.5.7 3.6.0 unknown".split(' ');
        let sound = Vec::from_iter(releases.filter(|it| survives_batched_reads(it)));
        assert_eq!(sound, ["3.4.23", "3.5.7", "3.6.0"]);
    }

    #[test]
    fn each_series_has_a_first_release_with_sound_roles() {
        let releases = "3.3.99 3.4.45 3.5.36 3.5.37 3.6.17 3.6.18 3.7.4 3.7.5 4.0.0 unknown";
        assert_eq!(
            refused(releases, false, true),
            ["3.3.99", "3.4.45", "3.5.36", "3.6.17", "3.7.4", UNKNOWN]
        );
    }
}
