use clap::Parser;
#[derive(Parser)]
struct C { #[command(flatten)] a: tailcut_sim::command::Args }
fn main() { tailcut_sim::command::run(C::parse().a).unwrap() }
