/// Who sends a workload's queries.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    clap::ValueEnum,
    serde::Serialize,
    serde::Deserialize,
)]
pub enum Client {
    /// Any client, behind a load balancer.
    #[default]
    Stock,
    /// The same behind `tailcut proxy`, one for each frontend's share of the traffic.
    Tailcut,
}
