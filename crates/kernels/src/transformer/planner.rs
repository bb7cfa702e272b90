//! From the graph to phases and packed weights. It checks every size that the kernels rely on.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::onnx::{self, Model, Port};

use super::attention::{Attention, LARGEST_HEAD, MOST_HALF, MOST_SHARE};
use super::blocks::{Blocks, PANEL, Packed, WIDEST};
use super::float::Float;
use super::merging::{self, Merge};
use super::parameters::{INT16, Parameters};
use super::phases::{Activation, Kind, Phase};
use super::product::{LARGEST_GROUP, Matrix, ROWS, sort_strips};
use super::stem::MOST_PIXEL;
use super::tables::Sizes;
use super::{Encoder, Plan, Plans, fingerprint};
use crate::planner::Shape;
use crate::simd::{InstructionSet, PAIR, with_vector};

/// The fingerprints' operators have had one meaning since.
const OLDEST_OPSET: i64 = 18;
const MOST_TOKENS: usize = 1 << 13;

struct Planner {
    plans: Plans,
    packed: Packed,
    width: usize,
    /// Tokens that have no patch.
    leading: usize,
}

/// A product's weights, as the graph has them.
struct Linear {
    matrix: Matrix,
    outputs: usize,
    weights: Vec<i8>,
    sums: Vec<f32>,
    scale: Vec<f32>,
    bias: Vec<f32>,
}

impl Encoder {
    /// A model's encoder, and the tensor that it gives to the rest of the model.
    ///
    /// It is as `tailcut train` wrote it, and takes batches of these shapes. The error says why it is no
    /// such model.
    pub fn split(file: Bytes, shapes: &[Shape], set: InstructionSet) -> Result<(Self, Port)> {
        ensure!(InstructionSet::available().any(|it| it == set) && !shapes.is_empty());
        let model = Model::decode(file.clone())?;
        let graph = model.graph.context("it has no graph")?;
        let [input] = &graph.inputs[..] else { bail!("it has several inputs") };
        let constants = &HashMap::from_iter(graph.initializers.iter().map(|it| (&*it.name, it)));
        let plan = |&[images, channels, height, width]: &Shape| Plan {
            sizes: Sizes { images, image: [channels, height, width], ..Sizes::default() },
            phases: Vec::new(),
        };
        let plans =
            Plans { set, scaling: Vec::new(), for_each_shape: shapes.iter().map(plan).collect() };
        let mut planner = Planner { plans, packed: Packed::default(), width: 0, leading: 0 };
        planner.packed.words.reserve(file.len() / 4);

        // A parity model first makes a batch of its group's members.
        let is_of_groups = input.shape().is_some_and(|it| it.len() == 5);
        let batch = graph
            .nodes
            .iter()
            .find(|it| it.operator == "Reshape" && it.inputs.first() == Some(&input.name));
        let mut inputs = batch
            .filter(|_| is_of_groups)
            .map_or(vec![input.name.clone()], |it| it.outputs.clone());
        let made: HashSet<_> = graph.nodes.iter().flat_map(|it| &it.outputs).collect();
        for number in 0.. {
            let prefix = &format!("tailcut/encoder/{number}/");
            let mut outputs = Vec::from(["output", "counts"].map(|it| format!("{prefix}{it}")));
            if !made.contains(&outputs[0]) {
                break;
            }
            outputs.retain(|it| made.contains(it));
            let given = Parameters { constants, prefix };
            match (number, fingerprint::of(&graph.nodes, (&inputs, &outputs), prefix, constants)) {
                (0, Some(fingerprint::STEM)) if !is_of_groups => planner.stem(given),
                (0, Some(fingerprint::TILES)) if is_of_groups => planner.tiles(given),
                (1.., Some(fingerprint::NORM)) => planner.norm(given, "norm", None),
                (
                    1..,
                    Some(
                        kind @ (fingerprint::LAYER | fingerprint::WEIGHTED | fingerprint::MERGING),
                    ),
                ) => planner.layer(given, kind),
                (_, found) => bail!("block {number} has the unknown fingerprint {found:x?}"),
            }
            .with_context(|| format!("in block {number}"))?;
            // Counts last until a block gives new ones.
            inputs = outputs.iter().chain(inputs.iter().skip(outputs.len())).cloned().collect();
        }
        let Planner { plans, packed, width, .. } = planner;
        ensure!(width > 0, "it is no transformer that tailcut quantised");
        let is_recent = |it: &onnx::Opset| it.domain.is_empty() && it.version >= OLDEST_OPSET;
        ensure!(model.opsets.iter().any(is_recent) && model.functions.is_empty());
        let (output_name, tokens) = (inputs.swap_remove(0), plans.for_each_shape[0].tokens());
        ensure!(plans.for_each_shape.iter().all(|it| it.tokens() == tokens));
        let rows = input.shape().and_then(|it| it.first().copied()).filter(|_| !is_of_groups);
        let shape = [rows.unwrap_or(0), tokens as i64, width as i64];
        let port = Port::new(&output_name, onnx::FLOAT, &shape);
        // SAFETY: the processor has that instruction set.
        let blocks: std::io::Result<Blocks> =
            with_vector!(set, |V| unsafe { Blocks::new::<V>(packed) });
        Ok((Self { checksum: plans.checksum(), plans, output_name, blocks: blocks? }, port))
    }
}

impl Planner {
    fn stem(&mut self, given: Parameters) -> Result<()> {
        let [_, channels, down, side, across, _] = given.integers("cuts")?;
        ensure!(given.integers("cuts")? == [-1, channels, down, side, across, side] && side > 0);
        for Plan { sizes: Sizes { image, .. }, .. } in &self.plans.for_each_shape {
            let [planes, height, width] = image.map(|it| it as i64);
            ensure!([planes, height / side, width / side] == [channels, down, across]);
        }
        ensure!(given.integers("covered")? == [down * side, across * side]);
        ensure!(given.integers("rows")? == [0, down * across, -1]);
        self.embed(given, side.try_into()?, |_| Ok(0))
    }

    /// Each height of tile has its own stretch of the places.
    fn tiles(&mut self, given: Parameters) -> Result<()> {
        let [side] = given.integers("side")?;
        let channels = self.plans.for_each_shape[0].sizes.image[0];
        let [means, gains] = ["means", "gains"].map(|it| given.floats(it, &[channels, 1, 1]));
        self.plans.scaling =
            means?.into_iter().zip(gains?).map(|it| <[_; 2]>::from(it).map(Float::new)).collect();
        let starts = given.values::<i64>("starts", onnx::INT64, &[given.length("starts")?])?;
        self.embed(given, side.try_into()?, |down| {
            Ok((*starts.get(down).context("no places")?).try_into()?)
        })
    }

    /// `start` gives the first row of the places, for so many rows of patches.
    fn embed(
        &mut self,
        given: Parameters,
        side: usize,
        start: impl Fn(usize) -> Result<usize>,
    ) -> Result<()> {
        let [0, leading, 0, 0, 0, 0] = given.integers("padding")? else { bail!("it pads patches") };
        let (width, channels) =
            (given.length("scale")?, self.plans.for_each_shape[0].sizes.image[0]);
        (self.width, self.leading) = (width, leading.try_into()?);
        ensure!(side > 0 && width.is_multiple_of(PANEL));
        for Plan { sizes, .. } in &mut self.plans.for_each_shape {
            let [planes, down, across] =
                [sizes.image[0], sizes.image[1] / side, sizes.image[2] / side];
            *sizes = Sizes { side, width, tokens: self.leading + down * across, ..*sizes };
            ensure!(planes == channels && down * across > 0 && sizes.tokens <= MOST_TOKENS);
        }
        let inputs = channels * side * side;
        let weights = given.values::<i16>("weights", INT16, &[inputs, width])?;
        let total = |output| weights[output..].iter().step_by(width).map(|&it| f64::from(it).abs());
        let fits = |output| total(output).sum::<f64>() * f64::from(MOST_PIXEL) <= i32::MAX.into();
        ensure!((0..width).all(fits), "a sum could overflow");
        self.begin(Kind::Cut { gain: given.float("gain")? });
        let block = self.packed.count();
        for (panel, scale) in given.floats("scale", &[width])?.chunks(PANEL).enumerate() {
            for input in (0..inputs).step_by(2) {
                let weight = |input, output| *weights.get(input * width + output).unwrap_or(&0);
                let pair =
                    |it| bytemuck::cast::<_, f32>([weight(input, it), weight(input + 1, it)]);
                self.packed.words.extend((panel * PANEL..(panel + 1) * PANEL).map(pair));
            }
            self.end_block(scale);
        }
        let places = given.floats("places", &[given.length("places")?, width])?;
        let mut packed = HashMap::new();
        for Plan { sizes: Sizes { image, tokens, .. }, phases, .. } in
            &mut self.plans.for_each_shape
        {
            let (first, tokens) = (start(image[1] / side)?, *tokens);
            let rows = places.chunks(width).skip(first).take(tokens);
            ensure!(rows.len() == tokens, "it has too few places");
            let places = *packed.entry((first, tokens)).or_insert_with(|| {
                for column in (0..width).step_by(PANEL) {
                    self.packed.words.extend(rows.clone().flat_map(|row| &row[column..][..PANEL]));
                    self.packed.end_block();
                }
                self.packed.count() - width / PANEL
            });
            phases.push(Phase { kind: Kind::Embed { places }, given: tokens, tokens, block });
        }
        Ok(())
    }

    /// Of the `kind` with that fingerprint.
    fn layer(&mut self, given: Parameters, kind: u128) -> Result<()> {
        let (width, hidden) = (self.width, given.length("hidden")?);
        ensure!(hidden.is_multiple_of(PANEL));
        self.plans
            .for_each_shape
            .iter_mut()
            .for_each(|it| it.sizes.hidden = it.sizes.hidden.max(hidden));

        let (heads, keys) = (width / given.group("heads")?, self.most_tokens());
        self.attend(given, kind != fingerprint::LAYER)?;
        let mut percent = None;
        if kind == fingerprint::MERGING {
            let likeness = self.linear(given, ("first", "likeness"), width, PANEL)?;
            let [kept @ 1..=100] = given.integers("percent")? else { bail!("it keeps no share") };
            ensure!(
                given.integers("leading")? == [self.leading as i64]
                    && (1..ROWS).contains(&self.leading)
            );
            ensure!(self.most_tokens() == keys, "it merges tokens that it has dropped");
            let (merge, kept) =
                (Merge { leading: self.leading, heads }, *percent.insert(kept as usize));
            self.begin(Kind::Choose { matrix: likeness.matrix, merge, percent: kept });
            self.pack(&likeness, |it| it, &[]);
        }
        let mix = self.linear(given, ("mix", "mix"), width, width)?;
        self.begin(Kind::Round { matrix: mix.matrix });
        self.add(&mix, false);
        if let Some(percent) = percent {
            self.begin_with_fewer(Kind::Join, |tokens| merging::kept(tokens, percent));
        }

        let expand = self.linear(given, ("expand", "expand"), width, hidden)?;
        let project = self.linear(given, ("project", "project"), hidden, width)?;
        let terms =
            (0..5).map(|it| given.float(&format!("term{it}"))).collect::<Result<Vec<_>>>()?;
        let activation = Activation { reach: given.float("reach")?, terms: terms[..].try_into()? };
        self.norm(given, "second", Some(expand.matrix))?;
        self.begin(Kind::Expand { matrix: expand.matrix, activation, next: project.matrix });
        for (panel, factors) in given.floats("hidden", &[hidden])?.chunks(PANEL).enumerate() {
            self.pack(&expand, |it| panel * PANEL + it, factors);
        }
        self.add(&project, true);
        Ok(())
    }

    fn attend(&mut self, given: Parameters, is_weighted: bool) -> Result<()> {
        let (width, keys, lanes) = (self.width, self.most_tokens(), self.plans.set.lanes());
        let (head, most_value) = (given.group("heads")?, given.float("most_value")?);
        ensure!((WIDEST..=LARGEST_HEAD).contains(&head) && head % 8 == 0 && width % head == 0);
        let attention = Attention { head, most_value, is_weighted };
        let (most, heats) = (most_value.get(), given.floats("heat", &[width / head, 1, 1])?);
        ensure!((0.0..=MOST_HALF).contains(&most) && heats.iter().all(|it| it.is_sign_positive()));
        let largest_sum = f64::from(most.ceil() * MOST_SHARE) * keys as f64;
        ensure!(largest_sum <= i32::MAX.into(), "a sum could overflow");
        let read = |name| self.linear(given, ("first", name), width, width);
        let (value, key, query) = (read("value")?, read("key")?, read("query")?);

        if is_weighted {
            let mut biases = given.floats("biases", &[given.length("biases")?])?;
            ensure!(self.plans.for_each_shape.iter().all(|it| it.sizes.tokens < biases.len()));
            biases.resize(biases.len().next_multiple_of(PANEL), 0.0);
            self.begin(Kind::Weigh);
            self.end_block(&biases);
        }
        self.norm(given, "first", Some(value.matrix))?;
        let [kept @ (1..)] = given.integers("kept")? else { bail!("it keeps no token") };
        self.begin_with_fewer(Kind::Attend { matrix: value.matrix, attention }, |it| {
            it.min(kept as usize)
        });
        let span = attention.span();
        self.plans.for_each_shape.iter_mut().for_each(|it| it.sizes.span = it.sizes.span.max(span));
        let evens_first = |it: usize| it - it % (2 * lanes) + it % lanes * 2 + it / lanes % 2;
        for (piece, factors) in given.floats("attended", &[width])?.chunks(span).enumerate() {
            let channels = piece * span..(piece + 1) * span;
            for (linear, is_paired) in [(&value, false), (&key, true), (&query, true)] {
                for first in channels.clone().step_by(PANEL) {
                    self.pack(
                        linear,
                        |it| first + if is_paired { evens_first(it) } else { it },
                        &[],
                    );
                }
            }
            self.end_block(factors.iter().chain(channels.map(|it| &heats[it / head])));
        }
        Ok(())
    }

    fn norm(&mut self, given: Parameters, name: &str, matrix: Option<Matrix>) -> Result<()> {
        let width = self.width;
        ensure!(given.float(&format!("{name}.width"))?.get() == width as f32);
        self.begin(Kind::Norm { epsilon: given.float(&format!("{name}.epsilon"))?, matrix });
        let part = |part| given.floats(&format!("{name}.{part}"), &[width]);
        self.end_block(part("scale")?.iter().chain(&part("shift")?));
        Ok(())
    }

    fn add(&mut self, linear: &Linear, is_wide: bool) {
        self.begin(Kind::Add { matrix: linear.matrix, is_wide });
        for first in (0..linear.outputs).step_by(PANEL) {
            self.pack(linear, |it| first + it, &[]);
        }
    }

    fn most_tokens(&self) -> usize {
        self.plans.for_each_shape.iter().map(Plan::tokens).max().unwrap_or(0)
    }

    fn begin(&mut self, kind: Kind) {
        self.begin_with_fewer(kind, |tokens| tokens);
    }

    fn begin_with_fewer(&mut self, kind: Kind, kept: impl Fn(usize) -> usize) {
        for plan in &mut self.plans.for_each_shape {
            let (given, block) = (plan.tokens(), self.packed.count());
            plan.phases.push(Phase { kind, given, tokens: kept(given), block });
        }
    }

    fn end_block<'a>(&mut self, last: impl IntoIterator<Item = &'a f32>) {
        self.packed.words.extend(last);
        self.packed.end_block();
    }

    /// One panel, in the layout that [`Matrix`] describes. Each of its columns has that `output`.
    fn pack(&mut self, linear: &Linear, output: impl Fn(usize) -> usize, extra: &[f32]) {
        let Linear { matrix, outputs, weights, sums, scale, bias } = linear;
        let (columns, words) = (std::array::from_fn::<_, PANEL, _>(output), &mut self.packed.words);
        for (group, sums) in weights.chunks(matrix.group * outputs).zip(sums.chunks(*outputs)) {
            let start = words.len();
            for four in group.chunks(4 * outputs) {
                let word = |column| [0, 1, 2, 3].map(|row| four[row * outputs + column]);
                words.extend(columns.map(|it| bytemuck::cast::<_, f32>(word(it))));
            }
            let orders = matrix.set.saturates().then(|| sort_strips(&mut words[start..]));
            words.extend(columns.map(|it| sums[it]));
            words.extend(orders.into_iter().flatten());
        }
        words.extend([scale, bias].into_iter().flat_map(|row| columns.map(|it| row[it])));
        self.end_block(extra);
    }
}

impl Planner {
    /// Products of the same `input` share its groups.
    fn linear(
        &self,
        given: Parameters,
        (input, name): (&str, &str),
        inputs: usize,
        outputs: usize,
    ) -> Result<Linear> {
        let (group, part) = (given.group(&format!("{input}.groups"))?, |it| format!("{name}.{it}"));
        ensure!(group <= LARGEST_GROUP && group % PANEL == 0 && inputs.is_multiple_of(group));
        let groups = inputs / group;
        let weights =
            given.values::<i8>(&part("weights"), onnx::INT8, &[groups, group, outputs])?;
        let largest_pair = weights.chunks(2 * outputs).flat_map(|two| {
            two.iter().zip(&two[outputs..]).map(|(&a, &b)| (i16::from(a) + i16::from(b)).abs())
        });
        ensure!(largest_pair.max() <= Some(PAIR), "`{name}` could saturate");
        Ok(Linear {
            matrix: Matrix { group, groups, set: self.plans.set },
            outputs,
            weights,
            sums: given.floats(&part("sums"), &[groups, 1, outputs])?,
            scale: given.floats(&part("scale"), &[outputs])?,
            bias: given.floats(&part("bias"), &[outputs])?,
        })
    }
}
