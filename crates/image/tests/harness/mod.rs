//! Builds the programs in `tests/programs` against the `checkpoint` example, and runs and restores them.

use std::fs::{self, File, Permissions};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::OnceLock;

use tempfile::TempDir;

pub const CAPTURED: i32 = 99;
pub const REFUSED: i32 = 98;
const NOBODY: u32 = 65534;

/// Cargo builds neither another package's program nor an optimised example for a test.
fn built() -> &'static Path {
    static BUILT: OnceLock<PathBuf> = OnceLock::new();
    BUILT.get_or_init(|| {
        let target = Path::new(env!("CARGO_TARGET_TMPDIR")).join("image");
        let what = "build --release -q -p holdfast-restore -p holdfast-image --bins --example checkpoint --target-dir";
        assert!(Command::new(env!("CARGO")).args(what.split(' ')).arg(&target).status().unwrap().success());
        target.join("release")
    })
}

/// Who runs the program, and whether its addresses are random.
#[derive(Clone, Copy, Debug, Default)]
pub struct Setting {
    pub unprivileged: bool,
    pub fixed_addresses: bool,
    /// Each process counts its ids from 1, as on a machine that has just started.
    pub own_process_ids: bool,
}

/// A program in a folder of its own that anyone can use, laid out like `dist/`.
pub struct Program {
    folder: TempDir,
    pub command: Vec<String>,
    pub setting: Setting,
    pub image: File,
}

impl Program {
    pub fn build(source: &str) -> Program {
        let folder = TempDir::new().unwrap();
        fs::set_permissions(folder.path(), Permissions::from_mode(0o777)).unwrap();
        let image: OwnedFd = rustix::fs::memfd_create("image", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
        let mut program = Program { folder, command: Vec::new(), setting: Setting::default(), image: image.into() };
        let install = |from: &Path, to: &str| {
            // A copy made here could still be open in another test's forked child when it is run.
            assert!(Command::new("install").arg("-D").arg(from).arg(program.path(to)).status().unwrap().success());
        };
        install(&built().join("holdfast-restore"), "bin/holdfast-restore");
        install(&built().join("examples/libcheckpoint.so"), "lib/libcheckpoint.so");
        let sources = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/programs");
        let path = program.path("program").display().to_string();
        program.command = if source.ends_with(".py") {
            install(&sources.join(source), "program");
            vec!["/usr/bin/python3".into(), path]
        } else {
            let mut compiler = Command::new(if source.ends_with(".c") { "gcc" } else { "gfortran" });
            compiler.args(["-O2", "-Wall", "-Werror", "-fopenmp", "-o", &path]).arg(sources.join(source));
            assert!(
                compiler.arg("-L").arg(program.path("lib")).args(["-lcheckpoint", "-lm"]).status().unwrap().success()
            );
            vec![path]
        };
        program
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn image_bytes(&self) -> Vec<u8> {
        fs::read(format!("/proc/self/fd/{}", self.image.as_raw_fd())).unwrap()
    }

    fn launcher(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        if !self.setting.own_process_ids {
            return Command::new(program);
        }
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--pid", "--kill-child", "--mount-proc"]).arg(program);
        command
    }

    fn execute(&self, command: &mut Command) -> Output {
        let (image, fixed_addresses) = (self.image.as_raw_fd(), self.setting.fixed_addresses);
        if self.setting.unprivileged && rustix::process::geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        // SAFETY: these calls are safe after a fork.
        unsafe {
            command.pre_exec(move || {
                // Whatever started the tests may have left descriptors open.
                libc::close_range(3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC as i32);
                libc::dup2(image, 100);
                libc::fcntl(100, libc::F_SETFD, 0);
                libc::personality(if fixed_addresses { libc::ADDR_NO_RANDOMIZE as u64 } else { 0 });
                // A test that hangs is killed.
                libc::alarm(120);
                Ok(())
            })
        };
        command.current_dir(self.folder.path()).stdin(Stdio::null()).output().unwrap()
    }

    /// Starts the program in an empty `work` folder, with the example's `CHECKPOINT` set to `mode`.
    pub fn start(&self, mode: &str) -> Output {
        let _ = fs::remove_dir_all(self.path("work"));
        fs::create_dir(self.path("work")).unwrap();
        fs::set_permissions(self.path("work"), Permissions::from_mode(0o777)).unwrap();
        let mut command = self.launcher(&self.command[0]);
        command.args(&self.command[1..]).env("LD_PRELOAD", self.path("lib/libcheckpoint.so"));
        command.env("LD_LIBRARY_PATH", self.path("lib")).env("OMP_NUM_THREADS", "4").env("OPENBLAS_NUM_THREADS", "4");
        // Padded, so that the stack starts at the same address in every mode.
        self.execute(command.env("CHECKPOINT", mode).env("PADDING", " ".repeat(8 - mode.len())))
    }

    pub fn restore(&self) -> Output {
        self.restore_with("bin/holdfast-restore")
    }

    pub fn restore_with(&self, restorer: &str) -> Output {
        self.execute(self.launcher(self.path(restorer)).arg("100"))
    }

    /// Checks that the program prints the same without checkpoints, with them, and when restored from each in turn.
    pub fn assert_unaffected(&self) {
        let expected = succeeded(self.start("never"));
        assert!(!expected.is_empty());
        assert_eq!(succeeded(self.start("stay")), expected, "captured, {:?}", self.setting);
        let (mut last, mut printed, mut restores) = (self.start("exit"), String::new(), 0);
        while last.status.code() == Some(CAPTURED) {
            printed += str::from_utf8(&last.stdout).unwrap();
            (last, restores) = (self.restore(), restores + 1);
        }
        assert_eq!(printed + &succeeded(last), expected, "restored, {:?}", self.setting);
        assert!(restores >= 2, "a restored process must be captured and restored again");
    }
}

pub fn succeeded(output: Output) -> String {
    assert!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
