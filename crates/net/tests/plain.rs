//! The suite in a pool without a secret, where bytes take the shortest way.

mod suite;

const SECRET: &[u8] = b"";
