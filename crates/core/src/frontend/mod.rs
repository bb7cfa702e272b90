mod api;
pub use api::*;
pub struct Ring;
