//! Scripted cases for the frontend. Queries are 1, 10, 100 and 1000, so their parity is 1111.
//! `recovery` and `chaos` play random ones.

mod acquittals;
mod busy;
mod chaos;
mod coding;
mod collection;
mod confessions;
mod copies;
mod evidence;
mod harness;
mod network;
mod newcomers;
mod parole;
mod planning;
mod probation;
mod racks;
mod recovery;
mod rescue;
mod routing;
mod silent_jurors;
mod spending;
mod spot_checks;
mod strikes;
mod subsets;
mod tenants;
mod verdicts;
