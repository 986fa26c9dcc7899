//! The pool that `holdfast use` has named.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::job_folder;

#[derive(Serialize, Deserialize)]
pub struct Remembered {
    pub pool: String,
    pub token_file: Option<PathBuf>,
}

pub fn path() -> Result<PathBuf> {
    Ok(job_folder::root()?.join("pool.json"))
}

pub fn read() -> Option<Remembered> {
    serde_json::from_slice(&fs::read(path().ok()?).ok()?).ok()
}
