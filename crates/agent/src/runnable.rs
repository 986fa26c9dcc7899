//! A job's program, and whether this machine can run it.

use holdfast_platform::Processor;
use holdfast_wire::Program;
use std::ffi::OsStr;
use std::sync::{Arc, OnceLock};

use crate::installation::{Installation, prepend};
use crate::staging::Stock;

const SEARCH_PATH: &str = "LD_LIBRARY_PATH";

pub(crate) struct Runnable {
    pub program: Program,
    installation: Arc<Installation>,
    stock: Arc<Stock>,
    verdict: OnceLock<Result<(), String>>,
}

impl Runnable {
    /// Starts checking at once, so that a spare does not first read the files while a job waits for it. Only a pass is
    /// remembered from that: a newcomer's files may yet arrive.
    pub fn new(mut program: Program, installation: Arc<Installation>, stock: Arc<Stock>) -> Arc<Runnable> {
        if let Some(folder) = program.staged.first().map(|file| stock.folder_of(file.job)) {
            // A script names its program as it is at the launcher.
            program.environment.insert("HOLDFAST_STAGED".into(), folder.clone().into());
            prepend(&mut program.environment, SEARCH_PATH, &folder);
            for app in &mut program.apps {
                if app.variables.contains_key(OsStr::new(SEARCH_PATH)) {
                    prepend(&mut app.variables, SEARCH_PATH, &folder);
                }
                app.path = folder.join(app.path.file_name().unwrap_or_default());
            }
        }
        let runnable = Arc::new(Runnable { program, installation, stock, verdict: OnceLock::new() });
        let early = runnable.clone();
        holdfast_net::spawn(c"fitness", move || _ = early.check().map(|()| early.verdict.set(Ok(()))));
        runnable
    }

    /// Fails, with the reason, if this machine must be passed over. It may read files, so it is not for the event loop.
    pub fn fitness(&self) -> Result<(), String> {
        self.verdict.get_or_init(|| self.check()).clone()
    }

    fn check(&self) -> Result<(), String> {
        self.stock.fetch(&self.program.staged)?;
        self.program.apps.iter().try_for_each(|app| {
            let Some(needs) = &app.needs else { return Ok(()) };
            let mut environment = self.program.environment_of(app);
            self.installation.add_library(&mut environment);
            let checked =
                needs.check_processor(Processor::here()).and_then(|()| needs.check_files(&app.path, &environment));
            checked.map_err(|unfit| unfit.to_string())
        })
    }
}
