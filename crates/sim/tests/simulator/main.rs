//! The protocol under the simulator, and a model of its rules.

mod archives;
mod cuts;
mod full_disks;
mod global;
mod model;
mod new_processes;
mod old_disks;
mod planted;
mod races;
mod rescues;
mod rumour_model;
mod seeds;
mod stalls;
mod stores;
mod takeovers;

const THREADS: usize = 8;
