//! `--tenant-share`: keeps one tenant's flood from getting the others' queries refused.
//!
//! Frontends agree on nothing. Each holds a tenant to that share of its own part of the fleet.

use std::collections::HashMap;
use std::sync::Arc;

use tailcut_core::frontend::{Refusal, Room, Tenant};

/// Beyond its share a tenant may use idle lanes, until this many of all are in use. The rest are
/// left for the others' bursts, and for the redundancy that holds their deadlines.
const LENT_UP_TO: f32 = 0.5;

#[derive(Default)]
pub struct Shares(HashMap<Tenant, Share>);

struct Share {
    share: f32,
    /// Each of the tenant's unanswered queries holds a clone.
    count: Counted,
}

pub type Counted = Arc<()>;

impl Shares {
    pub fn new(shares: &[(Tenant, f32)]) -> Self {
        let entry = |&(tenant, share)| (tenant, Share { share, count: Counted::default() });
        Self(shares.iter().map(entry).collect())
    }

    /// What a query must hold until it is answered, if its tenant has a share.
    pub fn admit(
        &self,
        tenant: Tenant,
        room: impl FnOnce() -> Option<Room>,
    ) -> Result<Option<Counted>, Refusal> {
        let Some(Share { share, count }) = self.0.get(&tenant) else { return Ok(None) };
        let unanswered = (Arc::strong_count(count) - 1) as f32;
        match room() {
            Some(Room { lanes, in_use }) if unanswered >= share * lanes && in_use >= LENT_UP_TO => {
                Err(Refusal::Overloaded)
            }
            _ => Ok(Some(count.clone())),
        }
    }
}
