//! The `holdfast` command's verbs, as a user meets them.

mod launchers;
