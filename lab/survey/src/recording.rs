//! The line that a relay logs for each inference.

use std::sync::mpsc::Sender;
use std::time::{Duration, Instant, SystemTime};

use hyper::StatusCode;
use hyper::http::uri::Authority;
use serde_json::json;

/// What nginx logs when the client went away first.
const CLIENT_GONE: u16 = 499;

#[derive(Clone)]
pub struct Recorder {
    pub server: Authority,
    pub lines: Sender<String>,
}

impl Recorder {
    pub fn begin(&self) -> Entry {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Entry { recorder: self.clone(), since_1970, began: Instant::now(), status: CLIENT_GONE }
    }

    pub fn begin_if_inference(&self, path: &str) -> Option<Entry> {
        (path.ends_with("/infer") || path.ends_with("/ModelInfer")).then(|| self.begin())
    }
}

/// Logged when dropped, which is also how a request ends whose client gives up.
pub struct Entry {
    recorder: Recorder,
    since_1970: Duration,
    began: Instant,
    status: u16,
}

impl Entry {
    pub fn end(mut self, status: StatusCode) {
        self.status = status.as_u16();
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let line = json!({
            "start_s": self.since_1970.as_micros() as f64 / 1e6,
            "duration_us": self.began.elapsed().as_micros() as u64,
            "server": self.recorder.server.as_str(),
            "status": self.status,
        });
        _ = self.recorder.lines.send(line.to_string());
    }
}
