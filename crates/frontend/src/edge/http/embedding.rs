//! What `/embed` gives.

use serde::Serialize;
use tailcut_bundle::Manifest;
use tailcut_transport::error::Error;

use crate::edge::reply::Reply;
use crate::edge::selection::{Asked, Selection};
use crate::edge::tensors::Tensor;

#[derive(Serialize)]
pub struct Embedding {
    embedding: Vec<f32>,
}

pub fn names(manifest: &Manifest) -> Vec<&str> {
    let vectors = manifest.other_outputs.iter().filter(|output| output.is_vector());
    vectors.map(|output| output.name.as_str()).collect()
}

/// The model's only vector, or the one that is `named`.
pub fn select(manifest: &Manifest, named: Option<&str>) -> Result<Selection, Error> {
    let names = names(manifest);
    let name = match (named, &names[..]) {
        (None, &[only]) => only,
        (Some(name), _) if names.contains(&name) => name,
        (_, []) => return Err(super::labels::lacks("embedding", manifest)),
        _ => {
            let names = names.join("` or `output=");
            return Err(Error::bad_input(format!("name an embedding: `output={names}`")));
        }
    };
    Selection::new(manifest, [Asked { name, binary: false, classes: 0 }].into_iter(), false)
}

impl Embedding {
    /// From the reply to a [`select`]ion.
    pub fn new(reply: &Reply) -> Self {
        let Tensor { datatype, data, .. } = &reply.tensors[0];
        let values = datatype.values(data).filter_map(|value| datatype.float(value));
        Self { embedding: values.map(|value| value as f32).collect() }
    }
}
