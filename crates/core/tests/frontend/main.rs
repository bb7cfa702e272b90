//! Scripted cases for the frontend. Queries are 1, 10, 100 and 1000, so their parity is 1111.

mod coding;
mod harness;
mod rescue;
mod spending;
mod tenants;
