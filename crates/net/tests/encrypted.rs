//! The suite in a pool with a secret, where TLS protects every connection.

mod suite;

const SECRET: &[u8] = b"the pool's secret";
