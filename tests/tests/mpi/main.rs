//! MPI as programs see it: the interface, the commands, the examples, and programs that were written elsewhere.

mod commands;
mod epochs;
mod examples;
mod interface;
mod other_interfaces;
mod outside;
mod stage;
