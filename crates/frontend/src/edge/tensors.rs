//! Puts the rows' outputs together as the tensors of a response.

use tailcut_bundle::others::{self, Element};
use tailcut_bundle::{Bundle, Output};
use tailcut_core::Role;

use super::selection::{Source, Wanted};
use tailcut_transport::error::Error;

pub struct Tensor {
    pub source: Source,
    pub binary: bool,
    pub datatype: Element,
    pub shape: Vec<usize>,
    /// In the protocol's raw layout.
    pub data: Vec<u8>,
}

impl Tensor {
    /// A refused row is `None`, and at least one is not. For other outputs, all must be exact.
    pub fn new(bundle: &Bundle, wanted: &Wanted, rows: &[Option<&Output>]) -> Result<Self, Error> {
        let Wanted { source, binary, classes } = *wanted;
        let datatype = source.datatype(bundle.manifest());
        let mut tensor = Self { source, binary, datatype, shape: Vec::new(), data: Vec::new() };
        match source {
            Source::Scores => tensor.gather_scores(bundle.manifest().output.classes, rows),
            Source::Other(index) => tensor.gather_other(bundle, index, rows)?,
        }
        if classes > 0 {
            let labels = bundle.manifest().output.labels.as_deref();
            tensor.classify(classes, labels.filter(|_| source == Source::Scores), rows);
        }
        Ok(tensor)
    }

    fn gather_scores(&mut self, classes: usize, rows: &[Option<&Output>]) {
        self.shape = vec![rows.len(), classes];
        self.data.reserve(rows.len() * classes * size_of::<f32>());
        for row in rows {
            match row {
                Some(scores) => self.data.extend(scores.iter().flat_map(|it| it.to_le_bytes())),
                None => self.pad(classes),
            }
        }
    }

    fn gather_other(
        &mut self,
        bundle: &Bundle,
        index: usize,
        rows: &[Option<&Output>],
    ) -> Result<(), Error> {
        let part = |output| bundle.others(output).expect("the core checked it").swap_remove(index);
        let parts: Vec<_> = rows.iter().map(|row| row.map(part)).collect();
        self.shape.clone_from(&parts.iter().flatten().next().expect("a row was answered").shape);
        let values = self.shape.iter().product();
        if rows.len() > 1 {
            let name = self.source.name(bundle.manifest());
            if self.shape.first() != Some(&1)
                || bundle.graph(Role::Model).lists.iter().any(|it| it == name)
                || parts.iter().flatten().any(|it| it.shape != self.shape)
            {
                return Err(Error::bad_input(format!(
                    "`{name}` does not have one row of the same shape for each image; send one image \
                     in a request, or name the other outputs that you want"
                )));
            }
            self.shape[0] = rows.len();
        }
        let longest = parts.iter().flatten().map(|it| it.data.len()).max();
        self.data.reserve_exact(rows.len() * longest.unwrap_or(0));
        for part in parts {
            match part {
                Some(part) => self.data.extend_from_slice(part.data),
                None => self.pad(values),
            }
        }
        Ok(())
    }

    /// Fills in for a refused row: NaN if the type has it, and otherwise zeros or empty strings.
    fn pad(&mut self, values: usize) {
        for _ in 0..values {
            if self.datatype.put_float(&mut self.data, f64::NAN).is_none() {
                self.data.extend(std::iter::repeat_n(0, self.datatype.size().unwrap_or(4)));
            }
        }
    }

    /// Triton's classification extension: each row's best classes, as `score:index:label`.
    fn classify(&mut self, count: usize, labels: Option<&[String]>, rows: &[Option<&Output>]) {
        let Self { datatype, shape, data, .. } = self;
        let width = shape.iter().product::<usize>() / rows.len();
        let count = count.min(width);
        let mut values = datatype.values(data).filter_map(|value| datatype.float(value));
        let mut classes = Vec::new();
        for row in rows {
            let scores: Vec<f64> = values.by_ref().take(width).collect();
            for class in best_first(&scores, count) {
                let text = match (row, labels) {
                    (None, _) => String::new(),
                    (_, None) => format!("{:.6}:{class}", scores[class]),
                    (_, Some(labels)) => format!("{:.6}:{class}:{}", scores[class], labels[class]),
                };
                others::put_bytes(&mut classes, text.as_bytes());
            }
        }
        drop(values);
        (*datatype, *shape, *data) = (Element::Bytes, vec![rows.len(), count], classes);
    }
}

/// The places of the `count` highest scores. In a tie the earlier comes first.
pub fn best_first(scores: &[impl Copy + Into<f64>], count: usize) -> Vec<usize> {
    let order =
        |&a: &usize, &b: &usize| scores[b].into().total_cmp(&scores[a].into()).then(a.cmp(&b));
    let mut places: Vec<usize> = (0..scores.len()).collect();
    if count < places.len() {
        places.select_nth_unstable_by(count, order);
        places.truncate(count);
    }
    places.sort_unstable_by(order);
    places
}
