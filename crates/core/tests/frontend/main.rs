//! Scripted cases for the frontend. Queries are 1, 10, 100 and 1000, so their parity is 1111.
//! `recovery` plays random ones.

mod coding;
mod collection;
mod crosscheck;
mod harness;
mod planning;
mod quarantine;
mod recovery;
mod rescue;
mod routing;
mod spending;
mod subsets;
mod tenants;
