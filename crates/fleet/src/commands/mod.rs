//! `tailcut deploy`, `tailcut rollout` and `tailcut status`. They talk only to the store.

pub mod deploy;
pub mod rollout;
pub mod status;

fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
