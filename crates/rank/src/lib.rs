//! The runtime inside a rank's process.
