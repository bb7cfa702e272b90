//! The tokens of a workload's tenants. They only tell tenants apart, and are no secret.

use std::collections::BTreeMap;

use tailcut_workload::Workload;

pub fn token_of(tenant: &str) -> String {
    format!("only-for-benchmarks-{tenant}")
}

/// By tenant.
pub fn tokens(workload: &Workload) -> BTreeMap<&str, String> {
    let tenants = workload.traffic.streams.iter().filter_map(|stream| stream.tenant.as_deref());
    tenants.map(|tenant| (tenant, token_of(tenant))).collect()
}
