//! The query's id, in dark shades over the first few values of a tensor.

use tailcut_bundle::manifest::InputSpec;

use crate::query_id::QueryId;

/// Each is one hexadecimal digit: three of the query's home, and seven of its number.
const VALUES: usize = 10;

pub struct TensorStamp {
    /// For each digit, the first values of a tensor that is all of that shade.
    shades: Vec<Vec<u8>>,
    value_bytes: usize,
}

impl TensorStamp {
    pub fn new(input: &InputSpec) -> Self {
        let values = input.size().values();
        let value_bytes = input.row_bytes() / values;
        let shade = |digit| {
            let row = input.row_from_interleaved(&vec![digit; values]);
            input.tensor(&row)[..VALUES.min(values) * value_bytes].to_vec()
        };
        Self { shades: (0..16).map(shade).collect(), value_bytes }
    }

    /// How much of a tensor it covers.
    pub fn bytes(&self) -> usize {
        self.shades[0].len()
    }

    pub fn apply(&self, query: QueryId, tensor: &mut [u8]) {
        let id = u64::from(query.home) << 28 | u64::from(query.number);
        for (place, value) in tensor[..self.bytes()].chunks_mut(self.value_bytes).enumerate() {
            let shade = &self.shades[(id >> (4 * place) & 15) as usize];
            value.copy_from_slice(&shade[place * self.value_bytes..][..self.value_bytes]);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use tailcut_bundle::{Bundle, demo_dir};

    use super::*;

    #[test]
    fn one_image_is_different_for_every_query_and_only_in_its_corner() {
        let bundle = Bundle::open(demo_dir().unwrap().join("bundles/1")).unwrap();
        let stamp = TensorStamp::new(&bundle.manifest().input);
        let stamped = |index: u32| {
            let mut image = [200; 28 * 28];
            stamp.apply(QueryId { home: index % 300, number: index / 300 * 99_991 }, &mut image);
            assert!(image[VALUES..].iter().all(|&value| value == 200));
            image
        };
        assert_eq!(HashSet::<_>::from_iter((0..9000).map(stamped)).len(), 9000);
    }
}
