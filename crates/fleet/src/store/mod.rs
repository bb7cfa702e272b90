//! Keys, leases and watches, on etcd or a folder. It knows nothing of what they mean.

mod address;
mod api;
mod credentials;
mod election;
mod etcd;
mod etcd_connection;
mod etcd_release;
mod folder;
mod local_etcd;

pub(crate) use address::full_location;
pub use address::{Address, StoreArgs};
pub(crate) use api::MOST_WRITES;
pub use api::{Entries, Entry, Lease, Put, Section, Snapshot, Store};
pub use credentials::Credentials;
pub use election::Election;
pub(crate) use etcd_connection::Forbidden;
pub use local_etcd::LocalEtcd;
