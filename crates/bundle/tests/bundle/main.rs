//! The crate as its users see it.

mod codes;
mod damage;
mod labels;
mod rows;
mod support;
mod twins;
