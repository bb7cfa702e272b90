//! A process works or exits.

/// Ends the process if a panic drops it.
///
/// Every task and thread that a node cannot do without holds one. Otherwise the node would go on
/// saying that it is live, and nothing would restart it. A panic over one request holds none, and
/// costs only that request.
pub struct Vital {
    /// It was made while cleaning up after something else, which is no failure of its own.
    was_panicking: bool,
}

impl Default for Vital {
    fn default() -> Self {
        Self { was_panicking: std::thread::panicking() }
    }
}

impl Drop for Vital {
    fn drop(&mut self) {
        if std::thread::panicking() && !self.was_panicking {
            std::process::abort();
        }
    }
}

/// Makes a task [`Vital`].
pub async fn vital<T>(task: impl Future<Output = T>) -> T {
    let mut task = std::pin::pin!(task);
    // Only while it runs: a task that is merely dropped during another's panic has not failed.
    std::future::poll_fn(|context| {
        let _vital = Vital::default();
        task.as_mut().poll(context)
    })
    .await
}
