//! Finding ONNX Runtime. We use the library inside the `onnxruntime` wheel, so that installing
//! tailcut's own wheel brings everything.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{env, fs};

use ort::environment::Environment;
use ort::logging::LogLevel;
use tailcut_bundle::python_prefixes;

const VARIABLE: &str = "ORT_DYLIB_PATH";

static LIBRARY: OnceLock<Library> = OnceLock::new();

/// The file that this process's ONNX Runtime came from. It is held open, so that it outlasts an upgrade.
pub struct Library {
    path: PathBuf,
    file: File,
}

impl Library {
    /// `None` until it has been loaded, or if it was left to the system to find.
    pub fn get() -> Option<&'static Self> {
        LIBRARY.get()
    }

    pub fn is_replaced(&self) -> bool {
        let id = |it: fs::Metadata| (it.dev(), it.ino());
        self.path.metadata().map(id).ok() != self.file.metadata().map(id).ok()
    }

    /// With this in its environment, a child loads the same file.
    pub fn variable(&self) -> (&'static str, PathBuf) {
        let held = format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd());
        (VARIABLE, if self.is_replaced() { held.into() } else { self.path.clone() })
    }
}

/// The process's one ONNX Runtime, loaded on first use.
pub(crate) fn environment() -> anyhow::Result<&'static Environment> {
    static LOADED: OnceLock<Result<Environment, String>> = OnceLock::new();
    LOADED.get_or_init(load).as_ref().map_err(|problem| {
        anyhow::anyhow!(
            "cannot load ONNX Runtime: {problem}\nhint: run `make build` or `pip install \
             onnxruntime`, or set ORT_DYLIB_PATH to a libonnxruntime.so of version 1.22 or later"
        )
    })
}

fn load() -> Result<Environment, String> {
    let path = match env::var_os(VARIABLE).filter(|path| !path.is_empty()) {
        Some(path) => PathBuf::from(path),
        None => python_prefixes()
            .iter()
            .find_map(|prefix| library_in(prefix))
            .ok_or("the `onnxruntime` package is not installed beside this executable")?,
    };
    let builder = ort::init_from(&path).map_err(|error| error.to_string())?;
    if let Ok(file) = File::open(&path) {
        LIBRARY.get_or_init(|| Library { path, file });
    }
    let builder = builder.with_name("tailcut").with_telemetry(false).with_logger(Arc::new(log));
    let environment = builder.build().map_err(|error| error.to_string())?;
    environment.set_log_level(LogLevel::Error);
    crate::runtime::register_allocator(&environment).map_err(|error| error.to_string())?;
    skip_destructors_at_exit();
    Ok(environment)
}

/// Left to itself it writes to stderr, in a format of its own.
pub(crate) fn log(level: LogLevel, _: &str, _: &str, _: &str, text: &str) {
    // It takes a job that we stop inside a subgraph for an error.
    let was_stopped = text.contains("terminate flag");
    match level {
        LogLevel::Error | LogLevel::Fatal if !was_stopped => tracing::warn!("ONNX Runtime: {text}"),
        // While it starts, which is before its level can be set, it lists the devices it finds.
        _ => {
            crate::runtime::hear(text);
            tracing::debug!("ONNX Runtime: {text}");
        }
    }
}

/// However the process ends, other threads may still be running models, so the runtime is never taken
/// apart. Handlers run in reverse order and each load registers more, so each calls this at its end.
pub(crate) fn skip_destructors_at_exit() {
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code, reason = "the C library has no safe binding for these")]
    {
        unsafe extern "C" {
            safe fn on_exit(handler: extern "C" fn(i32, usize), argument: usize) -> i32;
            safe fn _exit(status: i32) -> !;
        }
        extern "C" fn exit_at_once(status: i32, _: usize) {
            _exit(status)
        }
        on_exit(exit_at_once, 0);
    }
}

/// The runtime copies each weight several times as it loads. glibc would keep the freed copies for
/// reuse, which suits only an inference's working space.
pub(crate) fn keeping_no_freed_weights<T>(load: impl FnOnce() -> T) -> T {
    let keep_blocks_below = |_bytes: i32| {
        #[cfg(target_env = "gnu")]
        #[expect(unsafe_code, reason = "the C library has no safe binding for it")]
        // SAFETY: it takes no pointers, and holds the allocator's own lock.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, _bytes);
            libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * _bytes);
        }
    };
    keep_blocks_below(1 << 20);
    let loaded = load();
    // The most that it would come to by itself.
    keep_blocks_below(32 << 20);
    loaded
}

/// glibc keeps the pages that a dropped session leaves between live ones.
pub(crate) fn return_freed_memory() {
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code, reason = "the C library has no safe binding for it")]
    // SAFETY: it takes no pointers, and holds the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}

fn library_in(prefix: &Path) -> Option<PathBuf> {
    ["lib", "lib64"]
        .into_iter()
        .flat_map(|lib| entries_starting(&prefix.join(lib), "python3"))
        .flat_map(|python| ["site-packages", "dist-packages"].map(|dir| python.join(dir)))
        .flat_map(|dir| entries_starting(&dir.join("onnxruntime/capi"), "libonnxruntime.so"))
        .next()
}

fn entries_starting(dir: &Path, start: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(start))
        .map(|entry| entry.path())
        .collect()
}

/// Whether an error is for want of a thread or a descriptor. The runtime gives those only in words.
pub fn names_a_shortage(error: &str) -> bool {
    ["pthread_create failed", "Resource temporarily unavailable", "Too many open files"]
        .iter()
        .any(|words| error.contains(words))
}
