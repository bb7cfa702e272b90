//! The servers that a model in 8 or 16 bits is kept from, as another kind of processor was chosen.

use super::fleet::Status;
use super::warnings::names;
use crate::records::{Model, Report};

impl Status {
    /// Whether frontends leave this server idle for that reason alone.
    pub fn is_of_another_kind(&self, server: &str) -> bool {
        self.nodes.iter().filter(|it| it.member.name == server).any(|node| {
            let models = self.models.iter().map(|it| &it.model);
            let mut own = models.filter(|it| node.is_server_of(&it.name)).peekable();
            own.peek().is_some() && own.all(|model| self.is_barred(node, model))
        })
    }

    pub(super) fn lost_kind(&self, model: &Model) -> Option<String> {
        let servers = self.nodes.iter().filter(|it| it.is_server_of(&model.name));
        let others = names(servers.clone())?;
        { servers }.all(|it| self.is_barred(it, model)).then(|| {
            format!(
                "`{}` computes in 8 or 16 bits, and the servers with its kind of processor are lost, \
                 so its queries are refused: {others} would give other scores; bring those servers \
                 back, or add one of the other kind to move it there",
                model.name
            )
        })
    }

    fn is_barred(&self, server: &Report, model: &Model) -> bool {
        self.choices.bar(&server.member, &model.default_version().digest)
    }
}
