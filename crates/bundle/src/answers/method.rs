//! How a version's file is prepared for ONNX Runtime (journal 5100).

use serde::{Deserialize, Serialize};
use tailcut_core::Role;

use crate::Bundle;

/// Earlier releases made another model of some files. A version that they served keeps their method
/// until `record-answers`, or it would have two exact answers while its servers are upgraded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Method {
    /// Release 0.5's on AVX2 without VNNI, where sums in int8 overflow.
    Saturating,
    /// Release 0.6's. It optimised a graph again after it had changed it, or cut its head off.
    OptimisedTwice,
    #[default]
    OptimisedOnce,
}

impl Method {
    /// Ends the platform of each server of this release.
    pub const MARK: &str = "; optimised once";

    /// That of a server with this platform, if its sums overflow wherever they could.
    pub fn of_server(platform: &str) -> Self {
        if platform.contains(Self::MARK) {
            Self::OptimisedOnce
        } else if platform.contains("; aligned inputs") {
            Self::Saturating
        } else {
            Self::OptimisedTwice
        }
    }

    /// Whether the model's answers may then not be its file's. In other models a change shows in the
    /// outputs for every probe, so no release served it.
    pub fn may_alter(self, bundle: &Bundle) -> bool {
        let graph = bundle.graph(Role::Model);
        self != Self::OptimisedOnce && (graph.has_steps || graph.has_bytes)
    }
}
