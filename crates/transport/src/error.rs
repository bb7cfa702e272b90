//! Every way in which a request can fail, and how each transport says so.

use hyper::StatusCode;
use tailcut_core::frontend::{Cause, Miss, Refusal};
use tonic::Code;

/// The reason leads the text too, because some clients show their callers nothing else.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{}: {message}", reason.word())]
pub struct Error {
    pub reason: Reason,
    /// What the operator is told, if the request was for an inference.
    pub cause: Cause,
    /// What was wrong, and the fix.
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Refused(Refusal),
    Unauthenticated,
    BadInput,
    TooLarge,
    Stalled,
    /// Nobody is left to read this one.
    Gone,
    UnknownModel,
    UnknownVersion,
    UnknownPath,
    WrongMethod,
    UnknownEncoding,
    Unsupported,
}

impl Reason {
    /// The word that programs read, and the status by each transport.
    pub fn codes(self) -> (&'static str, StatusCode, Code) {
        use StatusCode as Http;
        match self {
            Self::Refused(refusal) => {
                let (status, code) = match refusal {
                    Refusal::Overloaded => (Http::TOO_MANY_REQUESTS, Code::ResourceExhausted),
                    Refusal::Deadline => (Http::GATEWAY_TIMEOUT, Code::DeadlineExceeded),
                    Refusal::ModelFailed => (Http::UNPROCESSABLE_ENTITY, Code::FailedPrecondition),
                    Refusal::Unavailable | Refusal::Quarantined => {
                        (Http::SERVICE_UNAVAILABLE, Code::Unavailable)
                    }
                };
                (refusal.reason(), status, code)
            }
            Self::Unauthenticated => ("unauthenticated", Http::UNAUTHORIZED, Code::Unauthenticated),
            Self::BadInput => ("bad_input", Http::BAD_REQUEST, Code::InvalidArgument),
            // Not `ResourceExhausted`, which would invite a retry that cannot succeed.
            Self::TooLarge => ("too_large", Http::PAYLOAD_TOO_LARGE, Code::OutOfRange),
            Self::Stalled => ("stalled", Http::REQUEST_TIMEOUT, Code::Aborted),
            Self::Gone => ("gone", Http::REQUEST_TIMEOUT, Code::Aborted),
            Self::UnknownModel => ("unknown_model", Http::NOT_FOUND, Code::NotFound),
            Self::UnknownVersion => ("unknown_version", Http::NOT_FOUND, Code::NotFound),
            Self::UnknownPath => ("unknown_path", Http::NOT_FOUND, Code::Unimplemented),
            Self::WrongMethod => ("wrong_method", Http::METHOD_NOT_ALLOWED, Code::Unimplemented),
            Self::UnknownEncoding => {
                ("unknown_encoding", Http::UNSUPPORTED_MEDIA_TYPE, Code::Unimplemented)
            }
            // Not 501, which a load balancer would hold against this frontend.
            Self::Unsupported => ("unsupported", Http::BAD_REQUEST, Code::Unimplemented),
        }
    }

    pub fn word(self) -> &'static str {
        self.codes().0
    }
}

impl Error {
    #[cold]
    pub fn new(reason: Reason, message: impl Into<String>) -> Self {
        let cause = match reason {
            Reason::Refused(Refusal::Overloaded) => Cause::Socket,
            Reason::Refused(_) => Cause::OwnPause,
            Reason::Stalled | Reason::Gone | Reason::Unauthenticated => Cause::Client,
            _ => Cause::Input,
        };
        Self { reason, cause, message: message.into() }
    }

    /// A refusal is put down to this process, unless it is given another cause.
    pub fn because(self, cause: Cause) -> Self {
        Self { cause, ..self }
    }

    pub fn bad_input(message: impl Into<String>) -> Self {
        Self::new(Reason::BadInput, message)
    }

    pub fn overloaded(message: impl Into<String>) -> Self {
        Self::new(Reason::Refused(Refusal::Overloaded), message)
    }

    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(Reason::Refused(Refusal::Unavailable), message)
    }

    /// For a request whose time ran out while it was `being` read, say.
    pub fn too_late(being: &str) -> Self {
        let advice = format!(
            "the request ran out of time while it was being {being}; allow a longer `timeout` \
             (it is in microseconds), or send less"
        );
        Self::new(Reason::Refused(Refusal::Deadline), advice)
    }

    pub fn unauthenticated() -> Self {
        let advice =
            "the token is missing or unknown; send the header `authorization: Bearer TOKEN`";
        Self::new(Reason::Unauthenticated, advice)
    }

    pub fn gone() -> Self {
        Self::new(Reason::Gone, "the client has gone")
    }

    /// For a request that has waited too long at the gate.
    pub fn shed(process: &str) -> Self {
        Self::overloaded(format!(
            "this {process} is short of CPU; retry later, give it more, or run more of them"
        ))
    }

    /// For a gRPC call that its client has no window to send.
    pub(crate) fn no_window() -> Self {
        Self::overloaded(
            "this connection's streams are backed up, and there is no memory for it to send more; \
             retry later or on another connection, or raise `--max-buffered-mb`",
        )
    }
}

/// As the body of an HTTP response.
impl serde::Serialize for Error {
    fn serialize<S: serde::Serializer>(&self, json: S) -> Result<S::Ok, S::Error> {
        let (error, reason, cause) = (self.to_string(), self.reason.word(), self.cause.name());
        json.collect_map([("cause", cause), ("error", &error), ("reason", reason)])
    }
}

impl From<Miss> for Error {
    fn from(Miss { refusal, cause }: Miss) -> Self {
        Self::new(Reason::Refused(refusal), refusal.to_string()).because(cause)
    }
}
