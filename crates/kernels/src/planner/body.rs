//! The operators of a graph that its input's values pass through, as they are for one image.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use tailcut_bundle::onnx::{Graph, Node, Port, Tensor};

pub struct Body {
    pub input: Port,
    pub nodes: Vec<Node>,
    pub constants: Vec<Tensor>,
}

impl Body {
    pub fn of(graph: Graph) -> Result<Self> {
        let input = graph.inputs.into_iter().next().context("it has no input")?;
        let mut nodes = reached(graph.nodes, &input.name);
        let mut body = Self { input, nodes: Vec::new(), constants: graph.initializers };
        // A parity model makes a batch of its group's members.
        let is_of_groups = body.input.shape().is_some_and(|it| it.len() == 5);
        if is_of_groups && let Some(batch) = nodes.next_if(|it| it.operator == "Reshape") {
            body.input.name = batch.outputs.concat();
        }
        while let Some(node) = nodes.next() {
            match nodes.next_if(|it| it.operator == "Scan" && it.inputs == node.outputs) {
                Some(scan) => {
                    body.unroll([node, scan, nodes.next().context("it ends in a loop")?])?
                }
                None => body.nodes.push(node),
            }
        }
        Ok(body)
    }

    /// Takes in a loop that gives each image of the batch a batch of its own.
    fn unroll(&mut self, [before, scan, after]: [Node; 3]) -> Result<()> {
        const OTHER: &str = "its loop is not over its images";
        let is_on_second_axis = |node: &Node, operator: &str| {
            let axes = self.constants.iter().find(|it| node.inputs.get(1) == Some(&it.name));
            node.operator == operator
                && axes.is_some_and(|it| it.ints == [1] || *it.raw == 1_i64.to_le_bytes())
        };
        ensure!(
            is_on_second_axis(&before, "Unsqueeze") && is_on_second_axis(&after, "Squeeze"),
            OTHER
        );
        ensure!(scan.outputs == after.inputs[..1] && scan.attributes.len() == 2, OTHER);
        let graph = scan.attributes.into_iter().find_map(|it| it.graph).context(OTHER)?;
        let ([input], [output]) = (&graph.inputs[..], &graph.outputs[..]) else {
            anyhow::bail!(OTHER)
        };
        let made = graph.nodes.iter().flat_map(|it| &it.outputs);
        let own: HashSet<_> =
            made.chain(graph.initializers.iter().map(|it| &it.name)).cloned().collect();
        let rename = |name: &mut String| match name {
            _ if *name == input.name => name.clone_from(&before.inputs[0]),
            _ if *name == output.name => *name = after.outputs.concat(),
            _ if own.contains(name) => *name = format!("{}/in its loop/{name}", scan.outputs[0]),
            _ => {}
        };
        for mut node in reached(graph.nodes, &input.name) {
            node.inputs.iter_mut().chain(&mut node.outputs).for_each(rename);
            self.nodes.push(node);
        }
        for mut constant in graph.initializers {
            rename(&mut constant.name);
            self.constants.push(constant);
        }
        Ok(())
    }
}

/// The nodes that depend on more of the input than its shape.
fn reached(mut nodes: Vec<Node>, input: &str) -> std::iter::Peekable<std::vec::IntoIter<Node>> {
    let mut varying = HashSet::from([input.to_owned()]);
    nodes.retain(|node| {
        let varies = node.operator != "Shape" && node.inputs.iter().any(|it| varying.contains(it));
        varying.extend(node.outputs.iter().filter(|_| varies).cloned());
        varies
    });
    nodes.into_iter().peekable()
}
