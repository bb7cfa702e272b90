//! Stand-ins for tensors, on which any mix-up shows.
//!
//! A query is a random number, and a model multiplies it by its version's constant. That is
//! linear, so a correct decode gives exactly the model's output, while one that used another
//! group, another version or too few members gives noise. The parity model's output is marked, so it
//! never equals the model's, though a frontend finds it just as plausible.

use std::rc::Rc;

use tailcut_core::{Code, Digest, Fingerprint, ParitySize, Rebuilt, Role, SizeId};

use crate::settings::{Machines, Settings};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Symbol {
    One(u64),
    /// The parity of a code that keeps an output for each member.
    Slots(Rc<[Symbol]>),
    /// What the parity model gives at one size. Only the decoder makes an answer of it.
    Undecoded(SizeId, Rc<Symbol>),
}

/// The poison's image. No workload has this many.
pub const POISON: u32 = 0xffff;
/// A query's highest bits say which image it is.
const IMAGE_SHIFT: u32 = 48;
/// The poison has more bits that are fixed, so that no sum of queries passes for it.
const POISON_SHIFT: u32 = 24;

pub fn query_of(image: u32, random: u64) -> u64 {
    let random = if image == POISON { random >> (IMAGE_SHIFT - POISON_SHIFT) } else { random };
    u64::from(image) << IMAGE_SHIFT | random >> (64 - IMAGE_SHIFT)
}

pub fn image_of(query: u64) -> u32 {
    (query >> IMAGE_SHIFT) as u32
}

impl Symbol {
    /// Whether it is that input, or keeps it apart from the others of its group.
    pub fn has_poison(&self) -> bool {
        match self {
            Self::One(value) => *value >> POISON_SHIFT == query_of(POISON, 0) >> POISON_SHIFT,
            Self::Slots(slots) => slots.iter().any(Self::has_poison),
            Self::Undecoded(..) => false,
        }
    }

    /// What one of a bundle's models gives for this input.
    pub fn infer(&self, bundle: Digest, role: Role) -> Self {
        if let Role::Parity(size) = role {
            return Self::Undecoded(size, self.infer(bundle, Role::Model).into());
        }
        match self {
            Self::One(value) => Self::One(value.wrapping_mul(2 * version_of(bundle) + 3)),
            Self::Slots(slots) => {
                Self::Slots(slots.iter().map(|slot| slot.infer(bundle, role)).collect())
            }
            Self::Undecoded(..) => unreachable!("an output is never an input"),
        }
    }
}

fn sum<'a>(symbols: impl Iterator<Item = &'a Symbol>) -> u64 {
    symbols.fold(0, |sum, symbol| match symbol {
        Symbol::One(value) => sum.wrapping_add(*value),
        Symbol::Slots(_) | Symbol::Undecoded(..) => sum,
    })
}

/// Versions are numbered from 0, in the order that they are rolled out.
pub fn digest_of(version: usize) -> Digest {
    let mut digest = [0; 32];
    digest[..8].copy_from_slice(&(version as u64).to_le_bytes());
    Digest(digest)
}

fn version_of(bundle: Digest) -> u64 {
    u64::from_le_bytes(*bundle.0.first_chunk().expect("a digest is longer"))
}

pub struct SymbolCode {
    digest: Digest,
    group_size: usize,
    sizes: Vec<ParitySize>,
    losses_covered: usize,
    agreement: f32,
    repeat_images: bool,
    machines: Machines,
}

impl SymbolCode {
    pub fn new(version: usize, settings: &Settings) -> Self {
        let Settings { group_size, losses_covered, agreement, repeat_images, .. } = *settings;
        Self {
            digest: digest_of(version),
            group_size,
            sizes: settings.sizes.iter().map(|&(size, _)| size).collect(),
            losses_covered,
            agreement: agreement as f32,
            repeat_images,
            machines: settings.machines.clone(),
        }
    }

    /// What a frontend would tell this input from others by.
    fn identity(&self, input: &Symbol) -> u64 {
        let query = sum([input].into_iter());
        if self.repeat_images || input.has_poison() { image_of(query).into() } else { query }
    }
}

impl Code for SymbolCode {
    type Input = Symbol;
    type Output = Symbol;

    fn digest(&self) -> Digest {
        self.digest
    }

    fn group_size(&self) -> usize {
        self.group_size
    }

    fn sizes(&self) -> &[ParitySize] {
        &self.sizes
    }

    fn losses_covered(&self) -> usize {
        self.losses_covered
    }

    fn measured_agreement(&self) -> f32 {
        self.agreement
    }

    fn same_label(&self, a: &Symbol, b: &Symbol) -> bool {
        a == b
    }

    fn is_plausible(&self, _: Role, _: &Symbol) -> bool {
        true
    }

    fn is_random(&self, _: Role) -> bool {
        false
    }

    fn distance(&self, a: &Symbol, b: &Symbol) -> f32 {
        f32::from(a != b)
    }

    fn bytes(&self, role: Role, input: &Symbol) -> usize {
        let Machines { row_bytes, parity_bytes, file_bytes, large_rows, .. } = &self.machines;
        if let Some((_, bytes)) = large_rows.filter(|it| self.identity(input).is_multiple_of(it.0))
        {
            return bytes;
        }
        let Some(mean) = file_bytes else {
            return *role.size().and_then(|it| parity_bytes.get(it.index())).unwrap_or(row_bytes);
        };
        // A file has from half to one and a half times the mean. A parity query carries its members'.
        let file = mean / 2 + mean * (sum([input].into_iter()) % 1000) as usize / 1000;
        (if file > row_bytes * 3 / 2 { *row_bytes } else { file })
            * role.size().map_or(1, |it| self.sizes[it.index()].members)
    }

    fn fingerprint(&self, input: &Symbol) -> Fingerprint {
        Fingerprint::new(self.identity(input) ^ version_of(self.digest) << 32)
    }

    fn encode(&self, _: SizeId, members: &[Symbol]) -> Symbol {
        match self.losses_covered {
            1 => Symbol::One(sum(members.iter())),
            _ => Symbol::Slots(members.into()),
        }
    }

    fn decode(
        &self,
        size: SizeId,
        slot: usize,
        parity: &Symbol,
        outputs: &[Option<Symbol>],
    ) -> Rebuilt<Symbol> {
        let are_the_models = outputs.iter().flatten().all(|it| matches!(it, Symbol::One(_)));
        let output = match parity {
            Symbol::Undecoded(ran, parity) if *ran == size && are_the_models => match &**parity {
                Symbol::Slots(slots) => slots[slot].clone(),
                all => {
                    Symbol::One(sum([all].into_iter()).wrapping_sub(sum(outputs.iter().flatten())))
                }
            },
            // Some output had another role than it was taken for, and no client will take this.
            _ => Symbol::Undecoded(size, parity.clone().into()),
        };
        Rebuilt { output, confidence: self.sizes[size.index()].agreement, is_steered: false }
    }
}
