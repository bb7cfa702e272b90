//! The inputs that a backend has lately declined. It is not sent them again, in case they harm it.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const REMEMBERED_FOR: Duration = Duration::from_mins(5);
const MOST: usize = 1024;

#[derive(Default)]
pub struct Declined {
    hasher: RandomState,
    /// The oldest is first.
    inputs: Mutex<VecDeque<(u64, Instant)>>,
}

impl Declined {
    pub fn contains(&self, input: &[u8]) -> bool {
        let inputs = &mut *self.inputs.lock().unwrap();
        while inputs.pop_front_if(|it| it.1.elapsed() > REMEMBERED_FOR).is_some() {}
        let hash = (!inputs.is_empty()).then(|| self.hasher.hash_one(input));
        inputs.iter().any(|it| Some(it.0) == hash)
    }

    pub fn add(&self, input: &[u8]) {
        if !self.contains(input) {
            let inputs = &mut *self.inputs.lock().unwrap();
            if inputs.len() == MOST {
                inputs.pop_front();
            }
            inputs.push_back((self.hasher.hash_one(input), Instant::now()));
        }
    }
}
