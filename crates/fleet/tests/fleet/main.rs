//! The control plane against real stores, with stand-ins for servers and frontends.

/// Runs each `async fn(&Harness)` against both kinds of store.
macro_rules! on_both_stores {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[tokio::test]
            async fn folder() {
                super::$test(&crate::harness::Harness::folder()).await;
            }

            #[tokio::test]
            async fn etcd() {
                super::$test(&crate::harness::Harness::etcd().await).await;
            }
        }
    )*};
}

mod canaries;
mod disks;
mod harness;
mod nodes;
mod outages;
mod races;
mod store;
