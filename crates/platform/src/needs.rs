//! What a job asks of a machine.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Environment, Fingerprint, Inspector, Kind, Level, Processor, Unfit, environment};

/// What a job asks of a machine. Fixed at launch, for the job's whole life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// The features that libraries are held to.
    pub level: Level,
    /// The one kind of processor that will do. Nothing shows whether a program asks `cpuid` itself, or uses instructions
    /// whose last bits differ between makes.
    pub only: Option<Kind>,
    /// OpenBLAS never starts more threads than it finds cores, and how it divides a sum depends on their number.
    pub blas_threads: u32,
    /// The program and its libraries.
    pub fingerprint: Fingerprint,
}

impl Needs {
    /// The most that all of `pool` can give `program`, but no more than `ceiling`.
    ///
    /// It keeps to the commonest kind of processor, unless the user vouches for `any_processor`.
    pub fn choose(
        program: &Path,
        environment: &Environment,
        inspector: &dyn Inspector,
        pool: &[Processor],
        ceiling: Level,
        any_processor: bool,
    ) -> Result<Needs, Unfit> {
        let kind = Processor::kind;
        let threads_wanted = environment::blas_threads_wanted(environment);
        let common_to = |only: Option<Kind>, fingerprint| {
            let machines = pool.iter().filter(|machine| only.is_none_or(|only| kind(machine) == only));
            let level = machines.clone().map(|machine| machine.level).fold(ceiling, Level::min);
            let blas_threads = machines.map(|machine| machine.cores).fold(threads_wanted, u32::min);
            Needs { level, only, blas_threads, fingerprint }
        };
        let count = |wanted| pool.iter().filter(|machine| kind(machine) == wanted).count();
        let commonest = pool.iter().map(kind).max_by_key(|&kind| (count(kind), kind));
        let needs = common_to(commonest.filter(|_| !any_processor), Fingerprint::default());
        // The level decides which of a library's builds the loader picks, so the files are read under it.
        Ok(Needs { fingerprint: needs.fingerprint_here(program, environment, inspector)?, ..needs })
    }

    /// Adds to a rank's environment what holds its libraries to these needs.
    pub fn confine(&self, environment: &mut Environment) {
        environment::confine(environment, self.level, self.blas_threads);
    }

    /// Whether a processor will do.
    pub fn check_processor(&self, processor: Processor) -> Result<(), Unfit> {
        let has = processor.kind();
        if let Some(needs) = self.only.filter(|&only| only != has) {
            let unknown = "what its code may make of another; --any-processor vouches that it gives the same bits";
            let cause = self.fingerprint.self_choosing.clone().unwrap_or(unknown.into());
            Err(Unfit::OtherProcessor { has, needs, cause })
        } else if processor.level < self.level {
            Err(Unfit::Features { has: processor.level, needs: self.level })
        } else if processor.cores < self.blas_threads {
            Err(Unfit::Cores { has: processor.cores, needs: self.blas_threads })
        } else {
            Ok(())
        }
    }

    /// Whether this machine has the job's program and libraries. `environment` is a rank's, before [`Self::confine`].
    pub fn check_files(
        &self,
        program: &Path,
        environment: &Environment,
        inspector: &dyn Inspector,
    ) -> Result<(), Unfit> {
        self.check_files_but(program, environment, inspector, &[])
    }

    /// Likewise, but the files of these names may differ.
    pub fn check_files_but(
        &self,
        program: &Path,
        environment: &Environment,
        inspector: &dyn Inspector,
        names: &[&str],
    ) -> Result<(), Unfit> {
        let here = self.fingerprint_here(program, environment, inspector)?;
        let difference = self.fingerprint.differences(&here).find(|name| !names.contains(name));
        difference.map_or(Ok(()), |name| Err(Unfit::Differs(name.into())))
    }

    fn fingerprint_here(
        &self,
        program: &Path,
        environment: &Environment,
        inspector: &dyn Inspector,
    ) -> Result<Fingerprint, Unfit> {
        let mut environment = environment.clone();
        self.confine(&mut environment);
        Fingerprint::take(program, &environment, inspector)
    }
}
