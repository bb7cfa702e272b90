//! Triton's extensions that we do not offer. A client that uses one is told so, since ignoring it
//! would look like success.

use tailcut_transport::error::{Error, Reason};

pub const SHARED_MEMORY: &str = "shared memory is not offered, since models run on other machines; \
                                 send and receive tensors in the messages themselves";
pub const SEQUENCES: &str = "sequences are not offered, since each query may go to any server; \
                             leave out `sequence_id`, `sequence_start` and `sequence_end`";
pub const STATISTICS: &str = "statistics are not offered with `--tokens`, since they would show you \
                              other tenants' traffic; scrape the `--metrics` port";
const MODEL_CONTROL: &str = "loading and unloading models is not offered here, since it concerns \
                             the whole fleet; run `tailcut deploy` or `tailcut undeploy`";
const TRACE: &str = "trace settings are not offered; start the frontend with `--otlp-endpoint`";
const LOGGING: &str = "log settings are not offered; start nodes with TAILCUT_LOG";
const GENERATE: &str = "the generate extension is not offered; post to `infer`";

pub fn error(extension: &str) -> Error {
    Error::new(Reason::Unsupported, extension)
}

pub fn method(method: &str) -> Option<Error> {
    Some(error(match method {
        "RepositoryModelLoad" | "RepositoryModelUnload" => MODEL_CONTROL,
        "TraceSetting" => TRACE,
        "LogSettings" => LOGGING,
        _ if method.contains("SharedMemory") => SHARED_MEMORY,
        _ => return None,
    }))
}

pub fn path(path: &str) -> Option<Error> {
    Some(error(match path.strip_prefix("/v2/")?.split('/').take(8).collect::<Vec<_>>()[..] {
        ["systemsharedmemory" | "cudasharedmemory", ..] => SHARED_MEMORY,
        ["repository", .., "load" | "unload"] => MODEL_CONTROL,
        [.., "trace", "setting"] => TRACE,
        ["logging"] => LOGGING,
        ["models", .., "generate" | "generate_stream"] => GENERATE,
        _ => return None,
    }))
}
