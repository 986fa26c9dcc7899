//! A job's description in format 1, as far as later releases need it. These types never change.
#![expect(missing_docs, reason = "the fields are those of the types of the same names")]

use serde::Deserialize;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::PathBuf;

type Environment = Vec<(OsString, OsString)>;

#[derive(Deserialize)]
pub struct JobSpec {
    pub submitter: u64,
    pub size: u32,
    _protect_and_min_machines: (u32, u32),
    _times: [Option<u64>; 2],
    _switches: [bool; 3],
    _output_budget: Option<u64>,
    _seeded: bool,
    pub program: Vec<u8>,
}

/// Only its first fields, so nothing can be read after it.
#[derive(Deserialize)]
pub struct Program {
    name: String,
    apps: Vec<App>,
    _environment: Environment,
    directory: PathBuf,
    _stack_limit: Option<u64>,
    launched: f64,
}

#[derive(Deserialize)]
struct App {
    ranks: u32,
    path: PathBuf,
    arguments: Vec<OsString>,
    _variables: Environment,
    working_directory: Option<PathBuf>,
    needs: Option<Needs>,
}

#[derive(Deserialize)]
struct Needs {
    _processor: (u32, Option<(u32, u32)>, u32),
    hashes: BTreeMap<String, u64>,
    _self_choosing: Option<String>,
}

impl Program {
    /// The [`holdfast_platform::hash`] of the library of this name with which the job was launched.
    pub fn hash_of(&self, library: &str) -> Option<u64> {
        self.apps.iter().find_map(|app| app.needs.as_ref()?.hashes.get(library).copied())
    }

    /// What `jobs` and `logs` need of a job that has ended.
    pub fn into_summary(self) -> crate::Program {
        let app = |App { ranks, path, arguments, working_directory, .. }| crate::App {
            ranks,
            path,
            arguments,
            working_directory,
            ..Default::default()
        };
        let Program { name, apps, directory, launched, .. } = self;
        crate::Program { name, apps: apps.into_iter().map(app).collect(), directory, launched, ..Default::default() }
    }
}
