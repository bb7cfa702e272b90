//! Asking ONNX Runtime what some of a graph's operators give.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use prost::Message;
use tailcut_bundle::onnx::{
    self, Attribute, FLOAT, GRAPH, Graph, INITIALIZER, NODE, Node, Opset, Port,
};
use tailcut_bundle::protobuf::put;
use twox_hash::XxHash3_64;

use super::operator::{Element, Operator};

/// Has ONNX Runtime run a model that has no inputs, for its only output.
pub type Evaluate<'a> = &'a dyn Fn(&[u8]) -> Result<Vec<f32>>;

pub struct Oracle<'a> {
    evaluate: Evaluate<'a>,
    /// The model's format and operator sets.
    preamble: Vec<u8>,
    /// By the question's hash, as each shape of input asks most of them again.
    answers: RefCell<HashMap<u64, Vec<f32>>>,
    /// The outputs of the operators that have passed their check.
    checked: RefCell<HashSet<String>>,
}

pub fn constant<T: Element>(name: &str, shape: &[usize], values: &[T]) -> onnx::Tensor {
    onnx::Tensor {
        name: name.into(),
        shape: shape.iter().map(|&it| it as i64).collect(),
        element: T::KIND,
        raw: bytemuck::cast_slice(values).to_vec().into(),
        ..<_>::default()
    }
}

impl<'a> Oracle<'a> {
    pub fn new(evaluate: Evaluate<'a>, format: i64, opsets: Vec<Opset>) -> Self {
        let preamble = onnx::Model { format, opsets, ..<_>::default() }.encode_to_vec();
        Self { evaluate, preamble, answers: RefCell::default(), checked: RefCell::default() }
    }

    /// For a `check` that is the same for every shape of input.
    pub fn check_once(
        &self,
        operator: &Operator,
        check: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let name = &operator.node.outputs[0];
        if !self.checked.borrow().contains(name) {
            check()?;
            self.checked.borrow_mut().insert(name.clone());
        }
        Ok(())
    }

    pub fn hash_of_answers(&self) -> u64 {
        let hash = |it: &Vec<f32>| XxHash3_64::oneshot(bytemuck::cast_slice(it));
        self.answers.borrow().values().map(hash).fold(0, u64::wrapping_add)
    }

    /// The last operator's output as floats, when the tensors that they read are as `given`.
    pub fn ask(&self, operators: &[Operator], given: Vec<onnx::Tensor>) -> Result<Vec<f32>> {
        let (mut graph, mut read) = (Vec::new(), Vec::new());
        for Operator { node, constants } in operators {
            put(&mut graph, NODE, &node.encode_to_vec());
            for constant in node.inputs.iter().filter_map(|it| constants.get(&**it)) {
                if !read.contains(&&constant.name) {
                    read.push(&constant.name);
                    put(&mut graph, INITIALIZER, &constant.encode_to_vec());
                }
            }
        }
        let to =
            Attribute { name: "to".into(), int: FLOAT.into(), kind: onnx::INT, ..<_>::default() };
        let cast = Node {
            operator: "Cast".into(),
            inputs: operators.last().context("there is nothing to ask")?.node.outputs.clone(),
            outputs: vec!["tailcut/answer".into()],
            attributes: vec![to],
            ..Node::default()
        };
        let outputs = vec![Port::named(&cast.outputs[0])];
        graph.extend(
            Graph { nodes: vec![cast], initializers: given, outputs, ..<_>::default() }
                .encode_to_vec(),
        );
        let mut model = self.preamble.clone();
        put(&mut model, GRAPH, &graph);
        let (question, mut answers) = (XxHash3_64::oneshot(&model), self.answers.borrow_mut());
        if let Some(answer) = answers.get(&question) {
            return Ok(answer.clone());
        }
        let answer = (self.evaluate)(&model).context("the runtime cannot run it alone")?;
        Ok(answers.entry(question).or_insert(answer).clone())
    }
}

#[cfg(test)]
mod tests {
    use anyhow::bail;

    use super::*;

    #[test]
    fn each_operator_is_checked_until_it_has_passed_and_then_no_more() {
        let (oracle, constants) =
            (Oracle::new(&|_| Ok(Vec::new()), 0, Vec::new()), &HashMap::new());
        let passes = |name: &str, is_sound: bool| {
            let node = &Node { outputs: vec![name.into()], ..Node::default() };
            let check = || if is_sound { Ok(()) } else { bail!("it rounds otherwise") };
            oracle.check_once(&Operator { node, constants }, check).is_ok()
        };
        let checks = [("a", false), ("a", false), ("a", true), ("a", false), ("b", false)];
        assert_eq!(checks.map(|it| passes(it.0, it.1)), [false, false, true, true, false]);
    }
}
