//! Calls to a bundle store that is a folder, any of which may hang, as on NFS when its server is gone.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use tokio::sync::{Semaphore, oneshot};

/// For each folder. A call that hangs keeps its thread, and nodes try again for ever.
const MOST_THREADS: usize = 8;

/// Makes the call on a thread of its own. So the caller can give up on it, and it takes none of the
/// threads that other blocking work needs.
pub async fn call_apart<T: Send + 'static>(
    folder: &str,
    call: impl FnOnce(&Path) -> T + Send + 'static,
) -> Result<T> {
    static THREADS: Mutex<BTreeMap<String, Arc<Semaphore>>> = Mutex::new(BTreeMap::new());

    let (folder, (reply, result)) = (folder.to_owned(), oneshot::channel());
    let all_free = || Arc::new(Semaphore::new(MOST_THREADS));
    let threads = THREADS.lock().unwrap().entry(folder.clone()).or_insert_with(all_free).clone();
    let permit = threads.acquire_owned().await?;
    std::thread::Builder::new().name("folder".into()).spawn(move || {
        let _ = reply.send(call(folder.as_ref()));
        drop(permit);
    })?;
    Ok(result.await?)
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_folder_that_hangs_takes_only_a_few_threads_and_holds_up_no_other() {
        static GATE: RwLock<()> = RwLock::new(());
        static BEGUN: AtomicUsize = AtomicUsize::new(0);
        let closed = GATE.write().unwrap();
        for _ in 0..10 * MOST_THREADS {
            let hang = |_: &Path| drop((BEGUN.fetch_add(1, SeqCst), GATE.read()));
            assert!(call_apart("hung", hang).now_or_never().is_none());
        }
        futures::executor::block_on(call_apart("sound", |_| ())).unwrap();
        assert!(BEGUN.load(SeqCst) <= MOST_THREADS);
        drop(closed);
        call_apart("hung", |_| ()).await.unwrap();
    }
}
