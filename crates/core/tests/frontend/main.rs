//! Scripted cases for the frontend. Queries are 1, 10, 100 and 1000, so their parity is 1111.
//! `recovery` and `chaos` play random ones.

mod backlog;
mod busy;
mod chaos;
mod coding;
mod collection;
mod copies;
mod cores;
mod event_cost;
mod evidence;
mod gray;
mod harness;
mod idle_checks;
mod long_events;
mod lost_backends;
mod machines;
mod neighbours;
mod network;
mod new_address;
mod planning;
mod quarantine;
mod racks;
mod rechecks;
mod recovery;
mod rescue;
mod restarts;
mod roles;
mod routing;
mod searching;
mod spending;
mod spot_checks;
mod subsets;
mod tenants;
mod waiting;
mod widths;
