//! Planning the operators between two layers in int8 that take each value by itself.
//!
//! They only change what each byte of an image stands for, until something needs their result.

use anyhow::{Context, Result, bail, ensure};

use super::operator::Operator;
use super::oracle::constant;
use super::{Axes, Planner, QUANTISED, Value, readers};
use crate::quantised::{Lookup, Scale, sum_of_plane};
use crate::tensor::Tensor;

/// The runtime says what these give for each byte.
const ELEMENTWISE: [(&str, &str); 15] = [
    ("", "Add"),
    ("", "Clip"),
    ("", "Div"),
    ("", "HardSigmoid"),
    ("", "HardSwish"),
    ("", "LeakyRelu"),
    ("", "Mul"),
    ("", "Relu"),
    ("", "Sigmoid"),
    ("", "Tanh"),
    (QUANTISED, "QLinearAdd"),
    (QUANTISED, "QLinearLeakyRelu"),
    (QUANTISED, "QLinearMul"),
    (QUANTISED, "QLinearSigmoid"),
    (QUANTISED, "QuickGelu"),
];
pub(super) const NO_KERNEL: &str = "there is no kernel for it";

/// A tensor of the graph that is not stored.
#[derive(Clone)]
pub(super) struct Mapping {
    pub image: Table,
    /// Whether the graph has it in bytes, or in floats.
    is_of_bytes: bool,
    pub then: Then,
}

/// What each byte of a stored image stands for.
#[derive(Clone)]
pub(super) struct Table {
    pub of: Value,
    pub values: Vec<f32>,
}

#[derive(Clone)]
pub(super) enum Then {
    Nothing,
    /// With the axes of the result.
    Mean {
        axes: Axes,
    },
    Times(Table),
}

impl Mapping {
    pub fn tensors(&self) -> impl Iterator<Item = Tensor> {
        let gate = if let Then::Times(gate) = &self.then { Some(gate.of.tensor) } else { None };
        gate.into_iter().chain([self.image.of.tensor])
    }
}

impl Table {
    pub(super) fn map(&self, function: impl Fn(f32) -> f32) -> Self {
        Self { of: self.of, values: self.values.iter().copied().map(function).collect() }
    }

    pub(super) fn bytes(&self) -> [u8; 256] {
        std::array::from_fn(|it| self.values[it] as u8)
    }
}

/// The image and then the gate, of two that are multiplied.
pub(super) fn gate_last(a: Table, b: Table) -> Result<(Table, Table)> {
    let kind = |Table { of, .. }: &Table| (of.channels, of.tensor.words, of.axes);
    let (image, gate) = if b.of.tensor.pixels() == 1 { (a, b) } else { (b, a) };
    ensure!(kind(&image) == kind(&gate) && gate.of.tensor.pixels() == 1, "neither input is a gate");
    Ok((image, gate))
}

fn is_elementwise(operator: &Operator) -> bool {
    let kind = (&*operator.node.domain, &*operator.node.operator);
    ELEMENTWISE.contains(&kind) || matches!(kind, ("", "DequantizeLinear" | "QuantizeLinear"))
}

impl<'a> Planner<'a> {
    /// With whether the graph has it in bytes. `None` unless each value depends on one stored byte.
    pub(super) fn table(&self, name: &str) -> Option<(Table, bool)> {
        if let Some(&of) = self.values.get(name) {
            let is_in_vectors = of.is_of_bytes && (4 * of.tensor.words).is_multiple_of(self.lanes);
            return is_in_vectors
                .then(|| (Table { of, values: (0..=u8::MAX).map(f32::from).collect() }, true));
        }
        let mapping = self.mappings.get(name).filter(|it| matches!(it.then, Then::Nothing))?;
        Some((mapping.image.clone(), mapping.is_of_bytes))
    }

    /// An input in bytes, less the zero point that follows it.
    pub(super) fn centred(&self, operator: &Operator, number: usize) -> Result<(Table, f32)> {
        let table = operator.input(number).and_then(|it| self.table(it)).filter(|it| it.1);
        let Scale { scale, zero } = operator.scale(number + 1)?;
        Ok((table.context(NO_KERNEL)?.0.map(|it| it - f32::from(zero)), scale))
    }

    /// `None` for an operator that needs a layer.
    pub(super) fn mapping(&self, operator: &Operator) -> Result<Option<Mapping>> {
        let node = operator.node;
        let mut varying = Vec::from_iter(
            node.inputs
                .iter()
                .filter(|it| !it.is_empty() && !operator.constants.contains_key(&***it)),
        );
        varying.dedup();
        let Some(tables) = varying.iter().map(|it| self.table(it)).collect::<Option<Vec<_>>>()
        else {
            return Ok(None);
        };
        let Some((first, is_of_bytes)) = tables.first().cloned() else { return Ok(None) };
        let is_of_one_image = tables
            .iter()
            .all(|it| (it.0.of.tensor, it.0.of.axes) == (first.of.tensor, first.of.axes));
        let (image, is_of_bytes, then) = match (&*node.domain, &*node.operator, &tables[..]) {
            ("", _, [_])
                if Axes::are_moved_by(operator) && self.mappings.contains_key(&**varying[0]) =>
            {
                let axes = first.of.axes.after(operator, first.of.tensor.pixels())?;
                (Table { of: Value { axes, ..first.of }, ..first }, is_of_bytes, Then::Nothing)
            }
            ("", "DequantizeLinear", [_]) => {
                let (centred, scale) = self.centred(operator, 0)?;
                (centred.map(|it| it * scale), false, Then::Nothing)
            }
            ("", "QuantizeLinear", [(_, false)]) => {
                let Scale { scale, zero } = operator.scale(1)?;
                let byte =
                    |it: f32| ((it / scale).round_ties_even() + f32::from(zero)).clamp(0.0, 255.0);
                (first.map(byte), true, Then::Nothing)
            }
            ("", "Mul", [_, (second, false)]) if !is_of_one_image => {
                let (image, gate) = gate_last(first, second.clone())?;
                (image, false, Then::Times(gate))
            }
            ("", "ReduceMean", [(_, false)]) => {
                self.check_mean(operator, first.of)?;
                let axes = if node.int("keepdims") == Some(0) { Axes::Flat } else { first.of.axes };
                (first, false, Then::Mean { axes })
            }
            _ if is_elementwise(operator) && is_of_one_image => {
                let mut constants =
                    node.inputs.iter().filter_map(|it| operator.constants.get(&**it));
                ensure!(
                    constants
                        .all(|it| it.shape.len() <= 1 && it.shape.iter().all(|&side| side == 1)),
                    NO_KERNEL
                );
                let given =
                    varying.iter().zip(&tables).map(
                        |(name, (table, is_of_bytes))| match is_of_bytes {
                            true => constant(name, &[256], &table.bytes()),
                            false => constant(name, &[256], &table.values),
                        },
                    );
                let values = self.oracle.ask(std::slice::from_ref(operator), given.collect())?;
                (Table { values, ..first }, is_of_bytes, Then::Nothing)
            }
            _ => return Ok(None),
        };
        ensure!(image.values.len() == 256 && image.values.iter().all(|it| it.is_finite()));
        Ok(Some(Mapping { image, is_of_bytes, then }))
    }

    /// Plans a layer for it first, if it is in bytes and only mapped so far.
    pub(super) fn stored_value(&mut self, name: &'a str) -> Option<Value> {
        if !self.values.contains_key(name) {
            let (image, _) = self.table(name).filter(|it| it.1)?;
            let value = self.look_up(&image);
            self.mappings.remove(name);
            self.values.insert(name, value);
        }
        self.values.get(name).copied()
    }

    pub(super) fn look_up(&mut self, image: &Table) -> Value {
        let (mut value, table) = (image.of, image.bytes());
        if table.into_iter().ne(0..=u8::MAX) {
            value.tensor = self.allocate(value.tensor, 1);
            self.push(Lookup { input: image.of.tensor, table, output: value.tensor }, 0);
        }
        value
    }

    /// Takes the next operators, if they lead from this value to a wanted reader through nothing but a
    /// table, and nothing else needs any of them. Returns the table, if there is one, and the reader.
    #[expect(clippy::type_complexity)]
    pub(super) fn take_mapped_reader(
        &mut self,
        (name, value): (&'a str, Value),
        is_wanted: impl Fn(&Operator) -> bool,
    ) -> Result<Option<(Option<Box<[u8; 256]>>, &'a Operator<'a>)>> {
        let (chain, rest) = self
            .operators
            .split_at(self.operators.iter().take_while(|it| is_elementwise(it)).count());
        let names =
            Vec::from_iter([name].into_iter().chain(chain.iter().map(|it| &*it.node.outputs[0])));
        let ([reader, rest @ ..], Some(&last)) = (rest, names.last()) else { return Ok(None) };
        let is_closed = |operator: &Operator| {
            let mut inputs = operator.node.inputs.iter().map(String::as_str);
            inputs.all(|it| {
                it.is_empty() || names.contains(&it) || operator.constants.contains_key(it)
            })
        };
        let is_private =
            chain.iter().all(is_closed) && names.iter().all(|it| readers(rest, it) == 0);
        if !(is_private && reader.input(0) == Some(last) && is_wanted(reader)) {
            return Ok(None);
        }
        // It is never stored, and only the chain sees it.
        self.values.insert(name, value);
        for operator in chain {
            self.mappings
                .insert(&operator.node.outputs[0], self.mapping(operator)?.context(NO_KERNEL)?);
        }
        let table = self.table(last).filter(|it| it.1).context(NO_KERNEL)?.0.bytes();
        self.operators = rest;
        Ok(Some((table.into_iter().ne(0..=u8::MAX).then(|| table.into()), reader)))
    }

    /// It must be over the pixels, in the kernel's order. Another order would seldom change a byte, so the probes
    /// could miss it.
    fn check_mean(
        &self,
        operator: &Operator,
        Value { tensor, channels, axes, .. }: Value,
    ) -> Result<()> {
        let listed = operator.input(1).map(|_| operator.shaped::<i64>(1)).transpose()?;
        let over = listed.as_ref().map_or(operator.ints("axes"), |it| &it.1);
        let mut over = Vec::from_iter(over.iter().map(|it| it.rem_euclid(4)));
        over.sort_unstable();
        let (pixels, Tensor { height, width, .. }) = (tensor.pixels(), tensor);
        let shape = match (axes, &over[..]) {
            (Axes::ChannelsLast, [1, 2]) => [1, height, width, channels],
            (Axes::ChannelsFirst, [2, 3]) => [1, channels, height, width],
            _ => bail!(NO_KERNEL),
        };
        let noise = |it: usize| 1.0 / (1 + it * it % 1009) as f32;
        let values = Vec::from_iter((0..tensor.pixels() * channels).map(noise));
        let sum = |channel: usize| match axes {
            Axes::ChannelsFirst => {
                sum_of_plane((channel, pixels), |it| values[channel * pixels + it], |a, b| a + b)
            }
            _ => values[channel..].iter().step_by(channels).fold(0.0, |sum, it| sum + it),
        };
        let ours = Vec::from_iter((0..channels).map(|it| sum(it) / pixels as f32));
        let given = constant(&operator.node.inputs[0], &shape, &values);
        let theirs = self.oracle.ask(std::slice::from_ref(operator), vec![given])?;
        ensure!(ours == theirs, "the runtime sums it in another order");
        Ok(())
    }
}
