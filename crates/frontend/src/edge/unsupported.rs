//! Triton's extensions that we do not offer. A client that uses one is told so, since ignoring it
//! would look like success.

use tailcut_transport::error::{Error, Reason};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extension {
    SharedMemory,
    Sequences,
    ModelControl,
    Trace,
    Logging,
    Generate,
    StatisticsAmongTenants,
}

impl Extension {
    pub fn of_method(method: &str) -> Option<Self> {
        match method {
            "RepositoryModelLoad" | "RepositoryModelUnload" => Some(Self::ModelControl),
            "TraceSetting" => Some(Self::Trace),
            "LogSettings" => Some(Self::Logging),
            _ => method.contains("SharedMemory").then_some(Self::SharedMemory),
        }
    }

    pub fn at_path(path: &str) -> Option<Self> {
        match path.strip_prefix("/v2/")?.split('/').take(8).collect::<Vec<_>>()[..] {
            ["systemsharedmemory" | "cudasharedmemory", ..] => Some(Self::SharedMemory),
            ["repository", .., "load" | "unload"] => Some(Self::ModelControl),
            [.., "trace", "setting"] => Some(Self::Trace),
            ["logging"] => Some(Self::Logging),
            ["models", .., "generate" | "generate_stream"] => Some(Self::Generate),
            _ => None,
        }
    }
}

impl From<Extension> for Error {
    fn from(extension: Extension) -> Self {
        let advice = match extension {
            Extension::SharedMemory => {
                "shared memory is not offered, since models run on other machines; send and \
                 receive tensors in the messages themselves"
            }
            Extension::Sequences => {
                "sequences are not offered, since each query may go to any server; leave out \
                 `sequence_id`, `sequence_start` and `sequence_end`"
            }
            Extension::ModelControl => {
                "loading and unloading models is not offered here, since it concerns the whole \
                 fleet; run `tailcut deploy` or `tailcut undeploy`"
            }
            Extension::Trace => {
                "trace settings are not offered; start the frontend with `--otlp-endpoint`"
            }
            Extension::Logging => "log settings are not offered; start nodes with TAILCUT_LOG",
            Extension::Generate => "the generate extension is not offered; post to `infer`",
            Extension::StatisticsAmongTenants => {
                "statistics are not offered with `--tokens`, since they would show you other \
                 tenants' traffic; scrape the `--metrics` port"
            }
        };
        Self::new(Reason::Unsupported, advice)
    }
}
