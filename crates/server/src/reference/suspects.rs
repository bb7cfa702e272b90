//! The inputs that may lately have harmed a backend. They stay suspect until it has answered them.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const REMEMBERED_FOR: Duration = Duration::from_mins(5);
const MOST: usize = 1024;

#[derive(Default)]
pub struct Suspects {
    hasher: RandomState,
    /// The oldest is first.
    inputs: Mutex<VecDeque<(u64, Instant)>>,
}

impl Suspects {
    pub fn contains(&self, input: &[u8]) -> bool {
        let inputs = &mut *self.inputs.lock().unwrap();
        while inputs.pop_front_if(|it| it.1.elapsed() > REMEMBERED_FOR).is_some() {}
        let hash = (!inputs.is_empty()).then(|| self.hasher.hash_one(input));
        inputs.iter().any(|it| Some(it.0) == hash)
    }

    /// Returns whether it is new.
    pub fn insert(&self, input: &[u8]) -> bool {
        if self.contains(input) {
            return false;
        }
        let inputs = &mut *self.inputs.lock().unwrap();
        if inputs.len() == MOST {
            inputs.pop_front();
        }
        inputs.push_back((self.hasher.hash_one(input), Instant::now()));
        true
    }

    pub fn remove(&self, input: &[u8]) {
        let inputs = &mut *self.inputs.lock().unwrap();
        let hash = (!inputs.is_empty()).then(|| self.hasher.hash_one(input));
        inputs.retain(|it| Some(it.0) != hash);
    }
}
