//! Finding a model's random generators without running it.
//!
//! A draw changes its generator, which lies beside the operator's attributes. So we run each random
//! operator in a small model of ours, and see which words change there.

use anyhow::Result;
use ort::session::{Session, SessionInputValue};
use prost::Message;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use tailcut_bundle::onnx::{self, Attribute, Graph, Model, Node, Opset, Port, Tensor};

use super::seal::{Mask, Seal};
use super::{Onnx, Read};

/// Where each kind of operator has its generator. A dropout's is known only by its seed.
pub fn masks(open: impl Fn(Read) -> Result<(Session, Seal)>, seeds: &[i64]) -> Result<Vec<Mask>> {
    let (mut session, seal) = open(&|| Ok(Onnx::as_given(model(seeds).encode_to_vec())))?;
    seal.changed_by_each(|| {
        session.run(Vec::<(&str, SessionInputValue)>::new())?;
        Ok(())
    })
}

/// States that suit any of them.
pub fn states(seed: u64) -> impl FnMut() -> u64 {
    /// That of C++'s default engine, whose state is never zero.
    const MODULUS: u64 = (1 << 31) - 1;

    let mut random = Pcg64::seed_from_u64(seed);
    move || random.random_range(1..MODULUS)
}

fn model(seeds: &[i64]) -> Model {
    let node = |operator: &str, inputs: &[&str], outputs: &[&str], attributes| Node {
        operator: operator.into(),
        inputs: inputs.iter().map(|&it| it.into()).collect(),
        outputs: outputs.iter().map(|&it| it.into()).collect(),
        attributes,
        ..Node::default()
    };
    let attribute = |name: &str, kind| Attribute { name: name.into(), kind, ..<_>::default() };
    let shape = || vec![Attribute { ints: vec![1, 2], ..attribute("shape", onnx::INTS) }];
    // `Bernoulli` is made of one of these.
    let mut nodes = vec![
        node("RandomUniform", &[], &["a"], shape()),
        node("RandomNormal", &[], &["b"], shape()),
        node("RandomUniformLike", &["a"], &["c"], vec![]),
        node("RandomNormalLike", &["a"], &["d"], vec![]),
        node("Multinomial", &["a"], &["e"], vec![]),
    ];
    // Dropouts that have no seed share a generator, which is in no seal.
    nodes.extend(seeds.iter().map(|&int| {
        let seed = Attribute { int, ..attribute("seed", onnx::INT) };
        let (kept, mask) = (format!("kept{int}"), format!("mask{int}"));
        node("Dropout", &["a", "", "trains"], &[&kept, &mask], vec![seed])
    }));
    let trains = Tensor {
        name: "trains".into(),
        element: onnx::BOOL,
        small_ints: vec![1],
        ..<_>::default()
    };
    let outputs = nodes.iter().flat_map(|node| &node.outputs).map(|it| Port::named(it)).collect();
    Model {
        format: 8,
        graph: Some(Graph { nodes, initializers: vec![trains], outputs, ..Graph::default() }),
        opsets: vec![Opset { domain: String::new(), version: 13 }],
        ..Model::default()
    }
}
