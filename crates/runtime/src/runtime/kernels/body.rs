//! The part of a model that our own kernels run, with its working space.

use std::io;
use std::sync::atomic::AtomicBool;

use anyhow::Result;
use tailcut_bundle::InputTensor;
use tailcut_kernels::crew::Crew;
use tailcut_kernels::{Encoder, EncoderSpace, Failure, Images, Network, WorkingSpace};

pub enum Body {
    Convolutions(Network, Option<WorkingSpace>),
    Transformer(Encoder, Option<EncoderSpace>),
}

macro_rules! either {
    ($body:expr, |$kernels:pat_param, $space:pat_param| $result:expr) => {
        match $body {
            Body::Convolutions($kernels, $space) => $result,
            Body::Transformer($kernels, $space) => $result,
        }
    };
}

impl Body {
    /// With the number of their shape. The outer error is a want of memory.
    pub fn run(
        &mut self,
        input: (usize, Images),
        (crew, stop): (&dyn Crew, &AtomicBool),
    ) -> Result<Result<InputTensor<'_>, Failure>> {
        Ok(match self {
            Self::Convolutions(network, space) => {
                network.run(input, made(space, || network.working_space())?, crew, stop)
            }
            Self::Transformer(encoder, space) => {
                encoder.run(input, made(space, || encoder.working_space())?, (crew, stop))
            }
        })
    }

    pub fn takes_pixels(&self) -> bool {
        matches!(self, Self::Convolutions(..))
    }

    pub fn output_name(&self) -> &str {
        either!(self, |kernels, _| kernels.output_name())
    }

    pub fn bytes(&self) -> usize {
        either!(self, |kernels, _| kernels.bytes())
    }

    pub fn is_whole(&self) -> bool {
        either!(self, |kernels, _| kernels.is_whole())
    }

    pub fn free_working_space(&mut self) {
        either!(self, |_, space| *space = None)
    }
}

fn made<T>(space: &mut Option<T>, make: impl FnOnce() -> io::Result<T>) -> io::Result<&mut T> {
    Ok(match space {
        Some(space) => space,
        none => none.insert(make()?),
    })
}
