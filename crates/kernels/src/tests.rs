//! Random networks in int8, beside plain loops. The tests in Python compare with ONNX Runtime itself.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use prost::Message;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use tailcut_bundle::onnx::{Attribute, Graph, Model, Node, Port, UINT8};

use crate::crew::{Crew, Threads, Work};
use crate::planner::operator::Element;
use crate::planner::oracle::constant;
use crate::{Failure, Images, InstructionSet, Network, Shape};

/// By row, column and channel.
#[derive(Clone)]
struct Image {
    name: String,
    sides: [usize; 3],
    zero: u8,
    bytes: Vec<u8>,
}

/// A graph as the runtime would have optimised it, and what it gives for some images. Every scale of an image is 1.
struct Case {
    random: Pcg64,
    graph: Graph,
    shape: Shape,
    pixels: Vec<u8>,
    last: Vec<Image>,
}

impl Case {
    fn new(seed: u64) -> Self {
        let mut random = Pcg64::seed_from_u64(seed);
        let (height, width) = (random.random_range(5..48), random.random_range(5..48));
        let (height, width) =
            if seed.is_multiple_of(8) { (70 + height, 70 + width) } else { (height, width) };
        let shape = [1 + seed as usize % 2, 3, height, width];
        let pixels = Vec::from_iter((0..shape.iter().product()).map(|_| random.random::<u8>()));
        let image = |planes: &[u8]| Image {
            name: "turned".into(),
            sides: [height, width, 3],
            zero: 114,
            bytes: (0..planes.len()).map(|it| planes[it % 3 * height * width + it / 3]).collect(),
        };
        let last = pixels.chunks(3 * height * width).map(image).collect();
        let graph = Graph { inputs: vec![Port::new("image", UINT8, &[-1; 4])], ..Graph::default() };
        let mut case = Self { random, graph, shape, pixels, last };
        case.add(("", "Transpose"), vec!["image".into()], "turned", &[("perm", &[0, 2, 3, 1])]);
        case.convolve(32, (3, 1), 1);
        for _ in 0..if seed.is_multiple_of(8) { 1 } else { 4 } {
            let (size, stride) =
                (case.random.random_range(1..3) * 2 + 1, case.random.random_range(1..3));
            let (outputs, inputs) = (case.random.random_range(2..100), case.last[0].sides[2]);
            match case.random.random_range(0..5) * usize::from(!seed.is_multiple_of(8)) {
                0 => case.convolve(outputs, (1, 1), 1).convolve(outputs, (size, stride), outputs),
                1 => {
                    case.convolve(inputs, (size, stride), inputs).convolve(outputs, (1, stride), 1)
                }
                2 => case.convolve(64, (1, 1), 1).convolve(32 * stride, (3, 1), 1),
                3 => case.convolve(72, (2, 1), 1).convolve(36 * stride, (3, stride), 3 * stride),
                _ => case.convolve(outputs, (size, stride), 1),
            };
        }
        case.graph.outputs.push(Port::named(&case.last[0].name));
        case
    }

    fn add(
        &mut self,
        (domain, operator): (&str, &str),
        inputs: Vec<String>,
        output: &str,
        numbers: &[(&str, &[i64])],
    ) {
        let attribute = |&(name, ints): &(&str, &[i64])| Attribute {
            name: name.into(),
            int: ints[0],
            ints: ints.into(),
            ..<_>::default()
        };
        let (attributes, outputs) = (numbers.iter().map(attribute).collect(), vec![output.into()]);
        self.graph.nodes.push(Node {
            inputs,
            outputs,
            operator: operator.into(),
            attributes,
            domain: domain.into(),
        });
    }

    fn constant<T: Element>(&mut self, shape: &[usize], values: &[T]) -> String {
        let name = format!("c{}", self.graph.initializers.len());
        self.graph.initializers.push(constant(&name, shape, values));
        name
    }

    fn convolve(
        &mut self,
        outputs: usize,
        (size, stride): (usize, usize),
        groups: usize,
    ) -> &mut Self {
        let (random, Image { sides: [height, width, channels], zero, name: input, .. }) =
            (&mut self.random, self.last[0].clone());
        let mut pads = [(); 4].map(|()| random.random_range(0..size));
        if height.min(width) < size {
            pads = [size - 1; 4];
        }
        let (inputs, side) = (channels / groups, |it, axis: usize| {
            (it + pads[axis] + pads[axis + 2] - size) / stride + 1
        });
        let (each, sides) = (inputs * size * size, [side(height, 0), side(width, 1), outputs]);
        // Of five, seven or eight bits, and a few that a zero point takes beyond a byte's range.
        let (most, weights_zero) = [(15, 0), (63, 0), (127, 0), (127, -9)]
            [random.random_range(0..if groups == 1 || inputs == 1 { 4 } else { 3 })];
        let weights =
            Vec::from_iter((0..outputs * each).map(|_| random.random_range(-most..=most) as i8));
        let spread = (each as f32).sqrt() * most as f32;
        let scales = Vec::from_iter((0..outputs).map(|_| random.random_range(0.5..2.0) / spread));
        let bias = Vec::from_iter(
            (0..outputs).map(|_| (random.random_range(-30.0..30.0) * spread) as i32),
        );
        let (name, output_zero) =
            (format!("t{}", self.graph.nodes.len()), [0, 0, 131][random.random_range(0..3)]);
        for image in &mut self.last {
            let byte = |at: usize| {
                let (y, x, output) =
                    (at / outputs / sides[1], at / outputs % sides[1], at % outputs);
                let mut sum = bias[output];
                for tap in 0..size * size {
                    let (y, x) = (
                        (y * stride + tap / size).wrapping_sub(pads[0]),
                        (x * stride + tap % size).wrapping_sub(pads[1]),
                    );
                    for input in 0..if y < height && x < width { inputs } else { 0 } {
                        let byte = image.bytes[(y * width + x) * channels
                            + output / (outputs / groups) * inputs
                            + input];
                        let weight = weights[output * each + input * size * size + tap];
                        sum += (i32::from(byte) - i32::from(zero))
                            * (i32::from(weight) - weights_zero);
                    }
                }
                ((sum as f32 * scales[output]).round_ties_even() + f32::from(output_zero)) as u8
            };
            let bytes = (0..sides.iter().product()).map(byte).collect();
            *image = Image { name: name.clone(), sides, zero: output_zero, bytes };
        }
        let inputs = vec![
            input,
            self.constant(&[], &[1.0_f32]),
            self.constant(&[], &[zero]),
            self.constant(&[outputs, inputs, size, size], &weights),
            self.constant(&[outputs], &scales),
            self.constant(&[], &[weights_zero as i8]),
            self.constant(&[], &[1.0_f32]),
            self.constant(&[], &[output_zero]),
            self.constant(&[outputs], &bias),
        ];
        let (pads, strides) = (pads.map(|it| it as i64), [stride as i64; 2]);
        let numbers = [
            ("pads", &pads[..]),
            ("strides", &strides),
            ("group", &[groups as i64]),
            ("channels_last", &[1]),
        ];
        self.add(("com.microsoft", "QLinearConv"), inputs, &name, &numbers);
        self
    }

    /// The case's shape is its second.
    fn network(&self, set: InstructionSet) -> Network {
        self.split(set).network
    }

    fn split(&self, set: InstructionSet) -> crate::Split {
        let graph = Some(Graph::decode(&*self.graph.encode_to_vec()).unwrap());
        let (model, [_, channels, height, width]) =
            (Model { graph, ..Model::default() }, self.shape);
        let shapes = [[1, channels, height + 9, width + 2], self.shape];
        Network::split(model.encode_to_vec().into(), &shapes, set, &|_| unreachable!()).unwrap()
    }

    fn check(
        &self,
        network: &Network,
        space: &mut crate::WorkingSpace,
        (crew, stop): (&dyn Crew, &AtomicBool),
    ) -> Result<bool, Failure> {
        let given = network.run((1, Images::Bytes(&self.pixels)), space, crew, stop)?;
        Ok(given.data.iter().eq(self.last.iter().flat_map(|it| &it.bytes)))
    }
}

#[test]
fn every_instruction_set_and_number_of_threads_gives_the_bits_of_plain_loops() {
    for (seed, case) in (0..96).map(|it| (it, Case::new(it))) {
        for set in InstructionSet::available() {
            let network = case.network(set);
            let space = &mut network.working_space().unwrap();
            for threads in [1, 3] {
                let is_same = case.check(&network, space, (&Threads(threads), &false.into()));
                assert!(is_same.unwrap(), "seed {seed} on {set:?} with {threads} threads");
            }
        }
    }
}

#[test]
fn a_networks_identity_follows_each_constant_and_no_instruction_set() {
    let Some(set) = InstructionSet::available().next() else { return };
    let mut case = Case::new(3);
    let first = case.split(set).identity;
    assert!(InstructionSet::available().all(|it| case.split(it).identity == first));
    for constant in 0..8 {
        let flip = |case: &mut Case| {
            let raw = &mut case.graph.initializers[constant].raw;
            *raw = [raw[0] ^ 1].into_iter().chain(raw[1..].iter().copied()).collect();
        };
        flip(&mut case);
        assert_ne!(case.split(set).identity, first, "constant {constant}");
        flip(&mut case);
    }
}

/// One thread, which is told to stop before the piece after so many.
struct Stopping<'a>(&'a AtomicBool, AtomicUsize);

impl Crew for Stopping<'_> {
    fn share(&self, work: Work) {
        work(&|| {
            self.0.fetch_or(self.1.fetch_sub(1, Relaxed) == 1, Relaxed);
            false
        });
    }
}

#[test]
fn a_run_that_is_stopped_after_any_piece_gives_nothing_and_spoils_no_later_one() {
    let case = Case::new(1);
    for network in InstructionSet::available().map(|it| case.network(it)) {
        let space = &mut network.working_space().unwrap();
        for pieces in 1.. {
            let stop = &AtomicBool::new(false);
            match case.check(&network, space, (&Stopping(stop, pieces.into()), stop)) {
                Err(Failure::Stopped) => {
                    assert!(case.check(&network, space, (&Threads(1), &false.into())).unwrap())
                }
                ended => {
                    assert!(ended.unwrap() && pieces > 2 * case.graph.nodes.len());
                    break;
                }
            }
        }
    }
}

#[test]
fn no_output_leaves_with_a_flipped_bit_anywhere_in_the_weights() {
    for case in [1, 2].map(Case::new) {
        for mut network in InstructionSet::available().map(|it| case.network(it)) {
            let space = &mut network.working_space().unwrap();
            let length = network.bytes();
            for (byte, threads) in
                (0..length).rev().step_by((length / 50) | 1).zip([1, 3].into_iter().cycle())
            {
                network.weights.flip(byte);
                let result = case.check(&network, space, (&Threads(threads), &false.into()));
                assert!(matches!(result, Err(Failure::Damaged)) && !network.is_whole());
                network.weights.flip(byte);
            }
            assert!(network.is_whole());
        }
    }
}

#[test]
fn a_sum_is_left_to_a_runtime_that_rounds_any_pair_of_bytes_otherwise() {
    let mut case = Case::new(2);
    let first = case.last[0].clone();
    let second = case.convolve(first.sides[2], (1, 1), 1).last[0].clone();
    let scale = [case.constant(&[], &[1.0_f32]), case.constant(&[], &[0_u8])];
    let inputs = [&[first.name][..], &scale, &[second.name], &scale, &scale].concat();
    case.add(("com.microsoft", "QLinearAdd"), inputs, "sum", &[]);
    case.graph.outputs = vec![Port::named("sum")];
    let model = Model { graph: Some(case.graph), ..Model::default() }.encode_to_vec();
    for set in InstructionSet::available() {
        let split = |error: f32| {
            let mut sums =
                Vec::from_iter((0..1 << 16).map(|it| (it / 256 + it % 256).min(255) as f32));
            sums[1000] += error;
            Network::split(model.clone().into(), &[case.shape], set, &|_| Ok(sums.clone()))
        };
        split(0.0).unwrap();
        assert!(split(1.0).is_err());
    }
}
