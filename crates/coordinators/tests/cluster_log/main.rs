//! The cluster log against real etcd processes on loopback.

mod churn;
mod cold_start;
mod machine;
mod other_stores;
mod seats;
mod skipped_events;
