//! From the graph to phases and packed weights. It checks every size that the kernels rely on.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use prost::Message;
use tailcut_bundle::onnx::{self, Model, Port};

use super::attention::{Attention, LARGEST_HEAD, MOST_HALF, MOST_SHARE};
use super::blocks::{Blocks, Packed};
use super::parameters::{INT16, Parameters};
use super::phases::{Activation, Kind, Phase};
use super::product::{LARGEST_GROUP, Matrix, PANEL, WIDEST};
use super::stem::MOST_PIXEL;
use super::tables::Sizes;
use super::{Encoder, Plan, fingerprint, with_vector};
use crate::planner::head;
use crate::simd::InstructionSet;

/// The fingerprints' operators have had one meaning since.
const OLDEST_OPSET: i64 = 18;
const MOST_TOKENS: usize = 1 << 13;
/// Of two neighbouring weights. Plain AVX2 adds their products with two bytes in 16 bits.
const LARGEST_PAIR: i16 = 128;

struct Planner {
    plan: Plan,
    packed: Packed,
    /// In the stream, after the phases so far.
    tokens: usize,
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
    /// Splits a model into its encoder, and a model of all that follows that.
    ///
    /// It is as `tailcut train` wrote it, and takes one image of floats with this shape. The error
    /// says why it is no such model.
    pub fn split(file: Bytes, image: [usize; 3], set: InstructionSet) -> Result<(Self, Vec<u8>)> {
        ensure!(InstructionSet::available().any(|it| it == set));
        let model = Model::decode(file.clone())?;
        let graph = model.graph.context("it has no graph")?;
        let [input] = &graph.inputs[..] else { bail!("it has several inputs") };
        let constants = &HashMap::from_iter(graph.initializers.iter().map(|it| (&*it.name, it)));
        let plan = Plan { set, sizes: Sizes { image, ..Sizes::default() }, phases: Vec::new() };
        let mut planner = Planner { plan, packed: Packed::default(), tokens: 0 };
        planner.packed.words.reserve(file.len() / 4);
        let (mut name, mut rest) = (input.name.clone(), &graph.nodes[..]);
        for number in 0.. {
            let prefix = &format!("tailcut/encoder/{number}/");
            let (parameters, output) =
                (Parameters { constants, prefix }, format!("{prefix}output"));
            let Some(last) = rest.iter().position(|it| it.outputs == [&*output]) else { break };
            match (number, fingerprint::of(&rest[..=last], &name, prefix, constants)) {
                (0, Some(fingerprint::STEM)) => planner.stem(parameters),
                (1.., Some(fingerprint::NORM)) => planner.norm(parameters, "norm", None),
                (1.., Some(fingerprint::LAYER)) => planner.layer(parameters),
                (_, found) => bail!("block {number} has the unknown fingerprint {found:x?}"),
            }
            .with_context(|| format!("in block {number}"))?;
            (name, rest) = (output, &rest[last + 1..]);
        }
        ensure!(planner.tokens > 0, "it is no transformer that tailcut quantised");
        let is_recent = |it: &onnx::Opset| it.domain.is_empty() && it.version >= OLDEST_OPSET;
        ensure!(model.opsets.iter().any(is_recent) && model.functions.is_empty());
        let Planner { plan, packed, .. } = planner;
        // The runtime fuses the head's operators by what it knows of their shapes.
        let mut shape = plan.shape().map(|it| it as i64);
        shape[0] = input.shape().and_then(|it| it.first().copied()).unwrap_or(0);
        let port = Port::new(&name, onnx::FLOAT, &shape);
        let head = head::of(&file, &graph.nodes, graph.nodes.len() - rest.len(), &port)?;
        // SAFETY: the processor has that instruction set.
        let blocks = with_vector!(set, |V| unsafe { Blocks::new::<V>(packed) })?;
        Ok((Self { checksum: plan.checksum(), plan, output_name: name, blocks }, head))
    }
}

impl Planner {
    fn stem(&mut self, given: Parameters) -> Result<()> {
        let [channels, height, breadth] = self.plan.sizes.image;
        let cuts = given.integers::<6>("cuts")?;
        let side = usize::try_from(cuts[3]).ok().filter(|&it| it > 0).context("no patches")?;
        let (down, across) = (height / side, breadth / side);
        let expected = [channels, down, side, across, side].map(|it| it as i64);
        ensure!(down * across > 0 && cuts[0] == -1 && cuts[1..] == expected);
        ensure!(given.integers("covered")? == [down, across].map(|it| (it * side) as i64));
        ensure!(given.integers("rows")? == [0, (down * across) as i64, -1]);
        let [0, leading, 0, 0, 0, 0] = given.integers("padding")? else { bail!("it pads patches") };
        let tokens = usize::try_from(leading)? + down * across;
        let (width, inputs) = (given.length("scale")?, channels * side * side);
        ensure!(tokens <= MOST_TOKENS && width.is_multiple_of(PANEL));
        self.tokens = tokens;
        self.plan.sizes = Sizes { side, tokens, width, ..self.plan.sizes };

        let weights = given.values::<i16>("weights", INT16, &[inputs, width])?;
        let total = |output| weights[output..].iter().step_by(width).map(|&it| f64::from(it).abs());
        let fits = |output| total(output).sum::<f64>() * f64::from(MOST_PIXEL) <= i32::MAX.into();
        ensure!((0..width).all(fits), "a sum could overflow");
        self.begin(Kind::Cut { gain: given.float("gain")? });
        self.begin(Kind::Embed { places: self.packed.count() + width / PANEL });
        for (panel, scale) in given.floats("scale", &[width])?.chunks(PANEL).enumerate() {
            for input in (0..inputs).step_by(2) {
                let weight = |input, output| *weights.get(input * width + output).unwrap_or(&0);
                let pair =
                    |it| bytemuck::cast::<_, f32>([weight(input, it), weight(input + 1, it)]);
                self.packed.words.extend((panel * PANEL..(panel + 1) * PANEL).map(pair));
            }
            self.end_block(scale);
        }
        let places = given.floats("places", &[tokens, width])?;
        for first in (0..width).step_by(PANEL) {
            self.end_block(places.chunks(width).flat_map(|row| &row[first..][..PANEL]));
        }
        Ok(())
    }

    fn layer(&mut self, given: Parameters) -> Result<()> {
        let (width, hidden) = (self.plan.sizes.width, given.length("hidden")?);
        ensure!(hidden.is_multiple_of(PANEL));
        self.plan.sizes.hidden = self.plan.sizes.hidden.max(hidden);

        self.attend(given)?;
        let mix = Linear::read(given, ("mix", "mix"), width, width)?;
        self.begin(Kind::Round { matrix: mix.matrix });
        self.add(&mix, false);

        let expand = Linear::read(given, ("expand", "expand"), width, hidden)?;
        let project = Linear::read(given, ("project", "project"), hidden, width)?;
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

    fn attend(&mut self, given: Parameters) -> Result<()> {
        let (width, keys, lanes) = (self.plan.sizes.width, self.tokens, self.plan.set.lanes());
        let (head, most_value) = (given.group("heads")?, given.float("most_value")?);
        ensure!((WIDEST..=LARGEST_HEAD).contains(&head) && head % 8 == 0 && width % head == 0);
        let attention = Attention { head, most_value };
        let (most, heats) = (most_value.get(), given.floats("heat", &[width / head, 1, 1])?);
        ensure!((0.0..=MOST_HALF).contains(&most) && heats.iter().all(|it| it.is_sign_positive()));
        let largest_sum = f64::from(most.ceil() * MOST_SHARE) * keys as f64;
        ensure!(largest_sum <= i32::MAX.into(), "a sum could overflow");
        let read = |name| Linear::read(given, ("first", name), width, width);
        let (value, key, query) = (read("value")?, read("key")?, read("query")?);

        self.norm(given, "first", Some(value.matrix))?;
        self.tokens = given.integers::<1>("kept")?[0].try_into()?;
        ensure!((1..=keys).contains(&self.tokens));
        self.begin(Kind::Attend { matrix: value.matrix, attention, keys });
        let span = attention.span();
        self.plan.sizes.span = self.plan.sizes.span.max(span);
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
        let width = self.plan.sizes.width;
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

    fn begin(&mut self, kind: Kind) {
        self.plan.phases.push(Phase { kind, tokens: self.tokens, block: self.packed.count() });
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
            for four in group.chunks(4 * outputs) {
                let word = |column| [0, 1, 2, 3].map(|row| four[row * outputs + column]);
                words.extend(columns.map(|it| bytemuck::cast::<_, f32>(word(it))));
            }
            words.extend(columns.map(|it| sums[it]));
        }
        words.extend([scale, bias].into_iter().flat_map(|row| columns.map(|it| row[it])));
        self.end_block(extra);
    }
}

impl Linear {
    /// Products of the same `input` share its groups.
    fn read(
        given: Parameters,
        (input, name): (&str, &str),
        inputs: usize,
        outputs: usize,
    ) -> Result<Self> {
        let (group, part) = (given.group(&format!("{input}.groups"))?, |it| format!("{name}.{it}"));
        ensure!(group <= LARGEST_GROUP && group % PANEL == 0 && inputs.is_multiple_of(group));
        let groups = inputs / group;
        let weights =
            given.values::<i8>(&part("weights"), onnx::INT8, &[groups, group, outputs])?;
        let largest_pair = weights.chunks(2 * outputs).flat_map(|two| {
            two.iter().zip(&two[outputs..]).map(|(&a, &b)| (i16::from(a) + i16::from(b)).abs())
        });
        ensure!(largest_pair.max() <= Some(LARGEST_PAIR), "`{name}` could saturate");
        Ok(Self {
            matrix: Matrix { group, groups },
            outputs,
            weights,
            sums: given.floats(&part("sums"), &[groups, 1, outputs])?,
            scale: given.floats(&part("scale"), &[outputs])?,
            bias: given.floats(&part("bias"), &[outputs])?,
        })
    }
}
