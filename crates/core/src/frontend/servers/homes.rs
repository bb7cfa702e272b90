//! Leaving the servers that a model has moved away from.
//!
//! They keep it for as long as it gets jobs, since a frontend that is cut off from the store knows
//! of no others. So a frontend that does know must stop by itself.

use super::Servers;
use super::link::Link;

impl Servers {
    /// Takes a bundle only from the servers that it is placed on, unless none of those has it.
    pub(super) fn prefer_homes(&mut self) {
        self.links.iter_mut().for_each(|link| link.take_offer(&self.excluded));
        for (bundle, names) in &self.ring.homes {
            let is_home = |link: &Link| names.contains(&link.server.name);
            if self.links.iter().any(|link| link.serves(*bundle) && is_home(link)) {
                let others = self.links.iter_mut().filter(|link| !is_home(link));
                others.for_each(|link| link.bundles.retain(|it| it != bundle));
            }
        }
        self.avoid_disputed();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::{Ring, ServerInfo};
    use super::*;
    use crate::{Digest, Time};

    #[test]
    fn a_bundle_is_sent_elsewhere_only_while_its_own_servers_lack_it() {
        let server = |name: &str| ServerInfo {
            name: name.into(),
            address: name.into(),
            rack: name.into(),
            zone: Default::default(),
        };
        let ring = || Ring::new(vec![server("old"), server("new")], vec!["f".into()]);
        let (bundle, mut servers) = (Digest([1; 32]), Servers::new("f".into()));
        servers.set_ring(Arc::new(ring().with_homes(vec![(bundle, ["new".into()].into())])));
        servers.upkeep(Time::ZERO);
        let used = |servers: &Servers| {
            let links = servers.links.iter().filter(|link| link.serves(bundle));
            Vec::from_iter(links.map(|link| link.server.name.to_string()))
        };
        for name in ["old", "new"] {
            let link = servers.link_to(&server(name), Time::ZERO).id;
            servers.serving(link, 1, vec![bundle], Time::ZERO);
            servers.upkeep(Time::ZERO);
            assert_eq!(used(&servers), [name]);
        }
        servers.set_ring(Arc::new(ring()));
        assert_eq!(used(&servers).len(), 2);
    }
}
