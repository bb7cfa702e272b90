pub mod catalog;
pub mod dispatch;
pub mod edge;
