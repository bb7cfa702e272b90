//! Running a model's products in bf16 on our own kernel, as an operator within the runtime (journal 4251).
//!
//! The file spells each product out in standard operators, which is slow and defines its result. Weights
//! stay tensors of the session, so its seal covers them.

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use half::bf16;
use ort::operator::{
    BoxedKernel, ComputeContext, KernelContext, Operator, OperatorDomain, OperatorInput,
    OperatorOutput,
};
use ort::session::Session;
use ort::value::TensorElementType::{Bfloat16, Float32};
use prost::Message;
use tailcut_bundle::onnx::{Model, Node, Opset};
use tailcut_bundle::{Bundle, computing_operators, sha256};
use tailcut_core::Role;
use tailcut_kernels::bf16::{BLOCK, Product};

use super::kernels::{is_chosen, probe};
use super::rewriting::replace_nodes;
use super::seal::Seal;
use super::{Device, Onnx};
use crate::library;

/// The tensors of one product have this in their names, and then its number.
const PREFIX: &str = "tailcut/bf16/";
/// Of the nodes that `python/tailcut/train/derived/bf16.py` writes for a product.
const FINGERPRINT: &str = "8442057dd1f6691049bb32eac72ef75615fb3c41462fe98a01cb57f39cbbf9fb";
const DOMAIN: &str = "tailcut";
const OPERATOR: &str = "Bf16Product";
/// So many rows stay in a core's cache.
const MOST_ROWS: usize = 256;

/// The error says why the model's products are left to standard operators.
pub fn open(bundle: &Bundle, role: Role, device: Device) -> Result<(Session, Seal)> {
    ensure!(!is_chosen("never"), "they are turned off");
    // The runtime adds a new domain to a table of the whole process, which it looks at with no lock.
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _turn = ONE_AT_A_TIME.lock().unwrap();
    let (environment, standard) = (library::environment()?, device.read(bundle, role)?);
    ensure!(!standard.is_optimised, "it has products in int8 too");
    let standard = Bytes::from(standard.bytes);
    let ours = with_our_operator(standard.clone())?;
    let (mut whole, optimised) =
        Device::ONE_CORE.optimise(environment, Onnx::as_given(standard.into()))?;
    let expected = probe(bundle, &[role], None, &mut whole)?;
    drop(whole);
    let builder = || {
        let operator = Bf16Product { threads: device.inference_threads.get() };
        Ok(device
            .builder(environment, false)?
            .with_operators(OperatorDomain::new(DOMAIN)?.add(operator)?)?)
    };
    // The runtime knows less of our operator's shapes, and the next rounding would hide another order of sums.
    let others = other_operators(optimised()?)?;
    let (_, optimised) = Device::optimise_by(builder()?, ours.clone())?;
    ensure!(other_operators(optimised()?)? == others, "the runtime fuses the rest of it otherwise");
    let mut sealed = Device::seal_by(builder, ours)?;
    ensure!(probe(bundle, &[role], None, &mut sealed.0)? == expected, "they give other bits");
    Ok(sealed)
}

/// The product that gives this tensor, and the tensor's name within it.
fn place(name: &str) -> Option<(&str, &str)> {
    name.strip_prefix(PREFIX)?.split_once('/')
}

/// The product that it is part of. The node that gives a product its input is not.
fn product_of(node: &Node) -> Option<(&str, &str)> {
    place(node.outputs.first()?).filter(|it| it.1 != "input")
}

/// Those of an optimised model that compute, and are no part of a product.
fn other_operators(model: Vec<u8>) -> Result<Vec<(String, usize)>> {
    let mut graph = Model::decode(Bytes::from(model))?.graph.context("it has no graph")?;
    for node in graph.nodes.iter_mut().filter(|it| product_of(it).is_some()) {
        node.operator = "Identity".into();
    }
    Ok(computing_operators(&graph).into_iter().map(|it| (it.0.into(), it.1)).collect())
}

fn with_our_operator(model: Bytes) -> Result<Vec<u8>> {
    let mut products = BTreeMap::<_, Vec<u8>>::new();
    for mut node in Model::decode(model.clone())?.graph.context("it has no graph")?.nodes {
        let Some((number, _)) = product_of(&node) else { continue };
        let own = format!("{PREFIX}{number}/");
        for name in node.inputs.iter_mut().chain(&mut node.outputs) {
            *name = name.strip_prefix(&own).context("a product reads another tensor")?.into();
        }
        products.entry(own).or_default().extend(node.encode_length_delimited_to_vec());
    }
    ensure!(!products.is_empty(), "its weights in bf16 are in no form that they know");
    for fingerprint in products.values().map(|it| sha256(it).to_string()) {
        ensure!(fingerprint == FINGERPRINT, "a product has the unknown form {fingerprint}");
    }
    let mut model = replace_nodes(&model, &|_, node| {
        let Some((number, name)) = product_of(&node) else { return Ok(None) };
        let ours = Node {
            inputs: ["input", "weights", "bias"].map(|it| format!("{PREFIX}{number}/{it}")).into(),
            outputs: node.outputs.clone(),
            operator: OPERATOR.into(),
            domain: DOMAIN.into(),
            ..Node::default()
        };
        Ok(Some(Vec::from_iter((name == "output").then(|| ours.encode_to_vec()))))
    })?;
    let opsets = vec![Opset { domain: DOMAIN.into(), version: 1 }];
    model.extend(Model { opsets, ..Model::default() }.encode_to_vec());
    Ok(model)
}

struct Bf16Product {
    threads: usize,
}

impl Operator for Bf16Product {
    type Kernel<'a> = BoxedKernel<'a>;

    fn name(&self) -> &str {
        OPERATOR
    }

    fn inputs(&self) -> impl IntoIterator<Item = OperatorInput> {
        [Float32, Bfloat16, Float32].map(OperatorInput::required)
    }

    fn outputs(&self) -> impl IntoIterator<Item = OperatorOutput> {
        [OperatorOutput::required(Float32)]
    }

    fn create_kernel<'a>(&self, _: &KernelContext<'a>) -> ort::Result<Self::Kernel<'a>> {
        let threads = self.threads;
        Ok(Box::new(move |context: &ComputeContext| multiply(context, threads)))
    }
}

fn multiply(context: &ComputeContext, threads: usize) -> ort::Result<()> {
    let misfit = || ort::Error::new("a product's tensors do not fit each other");
    let given = |place| context.input(place)?.ok_or_else(misfit);
    let (input, weights, bias) = (given(0)?, given(1)?, given(2)?);
    let ((shape, input), bias) = (input.try_extract_tensor()?, bias.try_extract_tensor()?.1);
    let (tiles, weights) = weights.try_extract_tensor::<bf16>()?;
    let (&inputs, rows) =
        shape.split_last().filter(|_| tiles.ends_with(&[2, 16, 16, 2])).ok_or_else(misfit)?;
    let (inputs, weights) =
        (inputs as usize, bytemuck::try_cast_slice(weights).map_err(|_| misfit())?);
    let product = Product::new(weights, bias, inputs).ok_or_else(misfit)?;

    let mut output =
        context.output(0, [rows, &[bias.len() as i64]].concat())?.ok_or_else(misfit)?;
    let rows = input.len() / inputs;
    let each = rows.div_ceil(rows.div_ceil(MOST_ROWS).max(threads)).max(1).next_multiple_of(BLOCK);
    let outputs = output.try_extract_tensor_mut()?.1.chunks_mut(each * bias.len());
    let pieces = Vec::from_iter(input.chunks(each * inputs).zip(outputs.map(Mutex::new)));
    context
        .par_for(pieces.len(), 0, |it| product.run(pieces[it].0, &mut pieces[it].1.lock().unwrap()))
}
