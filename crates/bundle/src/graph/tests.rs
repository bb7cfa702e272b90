use super::*;
use crate::onnx::{self, Attribute, Opset, Port, Tensor};

/// A graph from `x`, which is [N, 4, 8, 8], to `y`. Each line is `OUTPUT = Operator INPUT...
/// attribute=1,2`. An input such as `[0,-1]` is a constant, and `w:4,1,1` is weights of that shape.
/// The value `graph` is one that negates its own `x`, and `leaky` adds an outer `a` to that.
fn parse(lines: &str) -> onnx::Graph {
    let numbers = |list: &str| list.split(',').flat_map(str::parse).collect::<Vec<i64>>();
    let (inputs, outputs) =
        (vec![Port::new("x", onnx::FLOAT, &[0, 4, 8, 8])], vec![Port::new("y", onnx::FLOAT, &[])]);
    let mut graph = onnx::Graph { inputs, outputs, ..Default::default() };
    for line in lines.split(';') {
        let words: Vec<&str> = line.split_whitespace().collect();
        let (domain, operator) = words[2].rsplit_once('.').unwrap_or(("", words[2]));
        let (domain, operator, outputs) = (domain.into(), operator.into(), vec![words[0].into()]);
        let mut node = Node { domain, operator, outputs, ..Default::default() };
        for &word in &words[3..] {
            if let Some((name, value)) = word.split_once('=') {
                let body = [("graph", "y = Neg x"), ("leaky", "y = Sub a x")];
                let graph = body.iter().find(|it| it.0 == value).map(|it| parse(it.1));
                let ints = numbers(value);
                let (name, int) = (name.into(), ints.first().copied().unwrap_or(0));
                node.attributes.push(Attribute { name, int, ints, graph, ..<_>::default() });
                continue;
            }
            node.inputs.push(word.into());
            let (shape, ints) = match (word.strip_prefix("w:"), word.strip_prefix('[')) {
                (Some(shape), _) => (numbers(shape), Vec::new()),
                (_, Some(list)) => {
                    let ints = numbers(list.trim_end_matches(']'));
                    (vec![ints.len() as i64], ints)
                }
                _ => continue,
            };
            let (name, element) = (word.into(), onnx::INT64);
            graph.initializers.push(Tensor { name, shape, element, ints, ..Default::default() });
        }
        graph.nodes.push(node);
    }
    graph
}

fn graph_of(lines: &str) -> Graph {
    let opsets = vec![Opset { domain: String::new(), version: 17 }];
    Graph::of(&Model { graph: Some(parse(lines)), opsets, ..Default::default() })
}

#[test]
fn the_usual_layers_keep_rows_apart() {
    for lines in [
        "a = Conv x w:8,4,3,3; b = Clip a w: w:; c = Flatten b; y = Gemm c w:288,10 w:10",
        "a = QuantizeLinear x w: w:; b = DequantizeLinear w:8,4,3,3 w:8 axis=0; y = Conv a b",
        "a = ReduceMean x axes=2,3; b = Sigmoid a; c = Mul x b; y = Add c w:1,4,1,1",
        "a = Shape x; b = Gather a [0]; c = Concat b [-1] axis=0; d = Reshape x c; y = Softmax d",
        "a = Reshape x [-1,1,8,8]; b = Conv a w:2,1,3,3; y = Reshape b [-1,288]",
        "a = Transpose x perm=1,0,2,3; b = Gather a [2]; c = Transpose b perm=1,0,3,2; y = MatMul x c",
        "a = Pad x [0,0,1,1,0,0,1,1]; b = Slice a [0] [8] [2]; y = Concat b b axis=1",
        "y = Scan x body=graph num_scan_inputs=1",
        "a = Reshape [1,1,1,1,0,0,0,0] [-1,2]; b = Slice a [-1] [-99] [0] [-1]; \
         c = Transpose b perm=1,0; d = Reshape c [-1]; y = Pad x d",
    ] {
        assert_eq!(graph_of(lines).mixes_rows, None, "{lines}");
    }
}

#[test]
fn whatever_could_mix_rows_is_named() {
    for (lines, culprit) in [
        ("y = DynamicQuantizeLinear x", "DynamicQuantizeLinear"),
        ("y = com.microsoft.Relu x", "Relu"),
        ("y = If x then_branch=graph", "If"),
        ("a = Relu x; y = Scan x body=leaky num_scan_inputs=1", "Scan"),
        ("y = Scan w:4,8,8 x body=graph num_scan_inputs=1", "Scan"),
        ("y = Scan x body=graph num_scan_inputs=1 scan_input_directions=1", "Scan"),
        ("a = Transpose x perm=1,0,2,3; y = Scan a body=graph num_scan_inputs=1", "Scan"),
        ("a = ReduceMax x; y = Sub x a", "ReduceMax"),
        ("a = ReduceMean x axes=-4; y = Sub x a", "ReduceMean"),
        ("y = Softmax x axis=0", "Softmax"),
        ("y = LayerNormalization x w:8 axis=0", "LayerNormalization"),
        ("y = BatchNormalization x w:4 w:4 w:4 w:4 training_mode=1", "BatchNormalization"),
        ("a = Reshape x [4,-1]; y = Reshape a [-1,256]", "Reshape"),
        ("a = Transpose x perm=1,0,2,3; y = Reshape a [-1,256]", "Reshape"),
        ("a = Flatten x axis=0; y = Reshape a [-1,256]", "Flatten"),
        ("a = Transpose x perm=1,0,2,3; y = Add x a", "Add"),
        ("a = Transpose x perm=1,0,2,3; y = Conv a w:1,1,1,1", "Conv"),
        ("a = Flatten x; b = Transpose a; y = MatMul a b", "MatMul"),
        ("a = Flatten x; y = Gemm a a transB=1", "Gemm"),
        ("a = ReduceMax x axes=1,2,3 keepdims=0; y = Div x a", "Div"),
        ("y = Add x w:4,1,1,1", "Add"),
        ("y = Conv x x", "Conv"),
        ("y = Concat x x axis=0", "Concat"),
        ("y = Slice x [-1] [-99] [0] [-1]", "Slice"),
        ("y = Gather x [0]", "Gather"),
        ("y = Pad x [1,0,0,0,-1,0,0,0]", "Pad"),
        ("a = Shape x end=1; b = Cast a to=1; y = Div x b", "Cast"),
        ("a = Shape x end=1; y = Mul x a", "Mul"),
        ("y = Transpose x perm=1,0,2,3", "output"),
    ] {
        let why = graph_of(lines).mixes_rows.unwrap_or_else(|| panic!("{lines} passed"));
        assert!(why.contains(culprit), "{lines}: {why}");
    }
}

#[test]
fn chance_and_loops_are_noticed() {
    let facts = |lines| (graph_of(lines).is_random, graph_of(lines).may_hang);
    assert_eq!(facts("y = Dropout x"), (false, false));
    assert_eq!(facts("a = RandomNormalLike x; y = Add x a"), (true, false));
    assert_eq!(facts("a = Cast x to=7; y = ConstantOfShape a"), (false, true));
    assert_eq!(facts("a = Constant; y = ConstantOfShape a"), (false, false));
    assert_eq!(facts("a = Constant; b = Cast x to=7; y = Expand a b"), (false, true));
    assert_eq!(facts("y = Loop x body=graph"), (false, true));
}
