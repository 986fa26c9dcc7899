//! The whole system, as `make dist` leaves it: real agents, etcd and ranks, with faults from outside.

mod archive;
mod budget;
mod coordinators;
mod copies;
mod elasticity;
mod errors;
mod losses;
mod networks;
mod pausing;
mod replay;
mod trial;
