//! Whether servers of release 0.6 may share a version that this release has recorded (journal 5100).

use anyhow::Result;
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::answers::{KnownAnswers, Method};
use tailcut_bundle::onnx::Model;
use tailcut_bundle::{Bundle, computing_operators};
use tailcut_core::Role;

use super::{Device, Kernels, Onnx};

/// Whether that release would run other operators than the `answers` came from, on this processor.
pub fn is_altered_by_0_6(bundle: &Bundle, answers: &KnownAnswers) -> Result<bool> {
    if !Method::OptimisedTwice.may_alter(bundle) {
        return Ok(false);
    }
    if let Some(exact) = Device::ONE_CORE.without_saturation(bundle, Role::Model)?
        && (!bundle.graph(Role::Model).rounds_coarsely || changes_if_optimised(exact)?)
    {
        return Ok(true);
    }
    let head = answers.plan.is_none().then(|| Kernels::head(bundle).ok()).flatten();
    head.map_or(Ok(false), |it| changes_if_optimised(it.bytes))
}

fn changes_if_optimised(model: Vec<u8>) -> Result<bool> {
    let again = Device::ONE_CORE.optimised_from(Onnx::as_given(model.clone()))?;
    let graph = |model| anyhow::Ok(Model::decode(Bytes::from(model))?.graph.unwrap_or_default());
    Ok(computing_operators(&graph(model)?) != computing_operators(&graph(again)?))
}
