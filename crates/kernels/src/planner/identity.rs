//! A hash of the sums and roundings that our kernels do for a graph (journal 4150).
//!
//! Runtimes and processors differ in how they name tensors, order nodes and store weights, so it leaves
//! those out. It is stored with known answers: change it only for a change in some kernel's result.

use std::collections::HashMap;

use anyhow::{Context, Result};
use bytemuck::cast_slice;
use prost::Message;
use tailcut_bundle::onnx::Tensor;
use twox_hash::XxHash3_64;

use super::floats::Sums;
use super::operator::Operator;
use super::{BLOCKED, Part, QUANTISED};

fn hash<T: bytemuck::NoUninit>(values: &[T]) -> u64 {
    XxHash3_64::oneshot(cast_slice(values))
}

impl Part<'_> {
    /// It has been planned, so the runtime has given every table.
    pub(super) fn identity(self) -> Result<u64> {
        let (mut tensors, mut last) = (HashMap::from([(self.input.0, 0)]), 0);
        for operator @ Operator { node, .. } in self.operators {
            let mut parts =
                Vec::from_iter(node.attributes.iter().map(|it| hash(&it.encode_to_vec())));
            parts.sort_unstable();
            parts.extend([&node.domain, &node.operator].map(|it| hash(it.as_bytes())));
            for number in 0..node.inputs.len() {
                let computed = operator.input(number).map_or(Some(&1), |it| tensors.get(it));
                parts.push(computed.map_or_else(|| constant(operator, number), |it| Ok(*it))?);
            }
            last = hash(&parts);
            tensors.insert(&node.outputs[0], last);
        }
        Ok(hash(&[last, self.oracle.hash_of_answers()]))
    }
}

fn constant(operator: &Operator, number: usize) -> Result<u64> {
    let Operator { node, constants } = operator;
    Ok(match (&*node.domain, &*node.operator, number) {
        // On plain AVX2 these may have been made unsigned, together with their zero points.
        (QUANTISED, "QLinearConv" | "QGemm", 3) => {
            let is_by_output = node.operator != "QGemm" || node.int("transB") == Some(1);
            let (shape, weights) = operator.whole_weights(3, usize::from(!is_by_output))?;
            hash(&[hash(&shape), hash(&weights)])
        }
        (QUANTISED, "QLinearConv" | "QGemm", 5) => 1,
        (BLOCKED, "Conv", 1) => {
            let Sums { shape: shape @ [outputs, inputs, size], group, weight } =
                Sums::of(operator)?;
            let taps = size * size;
            let at = |it| weight(it / taps / inputs, it / taps % inputs, it % taps);
            hash(&[
                hash(&shape),
                group as u64,
                hash(&Vec::from_iter((0..outputs * inputs * taps).map(at))),
            ])
        }
        _ => {
            let Tensor { shape, floats, small_ints, ints, raw, .. } =
                constants.get(&*node.inputs[number]).context("an input is unknown")?;
            hash(&[hash(shape), hash(floats), hash(small_ints), hash(ints), hash(raw)])
        }
    })
}
