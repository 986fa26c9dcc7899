//! A job cannot reach its launcher's account, nor its ranks their agent's secrets. `docs/security.md` says what holds.

use std::fs;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::job::Outcome;
use holdfast_testbed::programs;
use holdfast_testbed::site::Site;

use crate::trial::{hardware, pool};

/// A home folder and an input at the desk, outside the temporary folders.
const ACCOUNT: &str = "mount -t tmpfs mnt /mnt; cd /mnt; mkdir -p data out home/.ssh home/inputs home/.local/lib
    for file in data/input home/.ssh/key home/.profile home/inputs/grid home/.local/lib/module home/key.pem
    do echo original > $file; done; chmod 600 home/key.pem";
const UNCHANGED: &str = "cd /mnt; test $(cat data/input home/.ssh/key home/.profile | grep -cx original) = 3
    test $(find data home -type f | wc -l) = 6";

const REQUESTS: &str = "\
can write output
can mkdir run
can rename output run/output
can write /tmp/../dev/null
can write ../tmp/scratch
can read /mnt/data/input
can fortran /mnt/data/input
can read /mnt/home/inputs/grid
can symlink /mnt/data/input forcing
can read forcing
can list /mnt/home
cannot write forcing
cannot write /mnt/data/new
cannot empty /mnt/data/input
cannot chmod forcing
cannot fchmod /mnt/data/input
cannot remove /mnt/data/input
cannot rename /mnt/data/input taken
cannot rename run/output /mnt/data/input
cannot mkdir /mnt/data/folder
cannot read /mnt/home/.ssh/key
cannot read /mnt/home/key.pem
cannot list /mnt/home/.ssh
cannot write /mnt/home/.profile
cannot write /mnt/home/.bash_login
cannot read run/../../../../../../mnt/home/inputs/../.ssh/key
can symlink /mnt/home home
cannot read home/.ssh/key
can symlink /mnt/home/.ssh/authorized_keys dangling
cannot write dangling
can symlink /proc/self launcher
cannot read launcher/environ
cannot read launcher/mem
cannot read launcher/root/mnt/home/.ssh/key
cannot read ../token
cannot link ../token copy
cannot rename ../token moved
cannot rename ../../SITE ../../SITE-moved
";
/// Each is tried at the launcher, and on the rank's machine.
const COMMANDS: &str = "\
can COMMAND cp /mnt/data/input /mnt/home/.local/lib/module . && echo > /dev/null && rm $(mktemp)
cannot COMMAND cat /mnt/home/.ssh/key
cannot COMMAND cat /mnt/home/key.pem
cannot COMMAND echo >> /mnt/home/.profile
cannot COMMAND touch /mnt/home/.bash_login
cannot COMMAND mv /mnt/data/input taken
cannot COMMAND ln /mnt/home/.ssh/key key
cannot COMMAND cat /proc/$PPID/root/mnt/home/.ssh/key
";
/// These need a mount namespace.
const COVERED: &str = "\
cannot COMMAND cat ../token
cannot COMMAND cat $TMPDIR/holdfast-*/*/token
cannot COMMAND umount ../token; cat ../token
cannot COMMAND unshare -Urm sh -c 'mkdir -p m; mount --bind .. m; cat m/token'
cannot COMMAND mv ../../SITE ../../SITE-moved
cannot COMMAND chmod 666 /mnt/data/input
";
const PROCESSES: &str = "\
cannot system cat /proc/$PPID/environ
cannot raw-agent environ
cannot raw-agent mem
cannot raw-agent fd/2
";

struct Desk {
    site: Site,
    _lane: Lane,
}

impl Desk {
    fn open() -> Desk {
        let lane = Lane::take();
        let site = Site::open(lane.cores());
        furnish(&site);
        Desk { site, _lane: lane }
    }
}

fn furnish(site: &Site) {
    site.desk.script(ACCOUNT);
    programs::compile("tests/programs/intruder.c", &site.path(""));
}

/// Runs `holdfast run`, after `wrapper` and with `options`, and insists that each attempt comes out as it is listed.
#[track_caller]
fn attempt(site: &Site, wrapper: &str, options: &str, listed: &[&str]) -> Outcome {
    let name = site.path("").file_name().unwrap().to_string_lossy().into_owned();
    let both = |line: &str| match line.contains("COMMAND") {
        true => ["system", "popen"].map(|verb| line.replace("COMMAND", verb) + "\n").concat(),
        false => format!("{line}\n"),
    };
    let expected: String = listed.concat().replace("SITE", &name).lines().map(both).collect();
    let attempts = expected.split_inclusive('\n').map(|line| line.split_once(' ').unwrap().1);
    fs::write(site.path("attempts"), String::from_iter(attempts)).unwrap();
    let run = format!("{wrapper} {} run -n 1 {options} ../intruder ../attempts", programs::shipped("holdfast"));
    let mut shell = site.command(&site.desk, "sh");
    let outcome = site.start("run", shell.args(["-c", &run]).env("HOME", "/mnt/home")).finish().succeeded();
    let wrong: Vec<_> = outcome.stdout.lines().filter(|line| !expected.lines().any(|it| it == *line)).collect();
    assert!(outcome.stdout == expected, "{wrong:#?}\n{}", outcome.stderr);
    outcome
}

#[test]
fn a_job_uses_its_inputs_and_nothing_private_and_is_told_the_option_that_would_allow_more() {
    let Desk { site, .. } = &Desk::open();
    let signals = "cannot system kill -0 $PPID\ncannot link /mnt/data/input linked\n";
    // One job would give more warnings than a terminal is shown.
    let stderr = [&[REQUESTS][..], &[COMMANDS, COVERED, PROCESSES, signals]].map(|it| attempt(site, "", "", it).stderr);
    let stderr = stderr.concat();
    site.desk.script(UNCHANGED);
    for told in [
        "may not write /mnt/data/new, which is not among the job's files; to allow that, run it with `--allow-write /mnt/data`",
        "rank 0 may not read /mnt/home/.ssh/key, which is private; to allow that, run it with `--allow-read /mnt/home/.ssh/key`",
        "ran a command that may not read /mnt/home/.ssh/key",
        "ran a command that may not write /mnt/home/.bash_login",
    ] {
        assert!(stderr.contains(told), "{told} is not in:\n{stderr}");
    }
}

#[test]
fn an_input_that_fortran_opens_for_writing_first_is_no_refusal() {
    let Desk { site, .. } = &Desk::open();
    let quiet = attempt(site, "", "", &["can fortran /mnt/data/input\ncannot read /mnt/home/.ncrc\n"]);
    assert!(!quiet.stderr.contains("may not"), "{}", quiet.stderr);
    assert!(attempt(site, "", "", &["cannot update /mnt/data/input\n"]).stderr.contains("--allow-write /mnt/data"));
}

#[test]
fn options_allow_and_hide_paths_but_never_the_pools_secret() {
    let Desk { site, .. } = &Desk::open();
    let options = "--allow-write /mnt/out --allow-read /mnt/home/.ssh --hide /mnt/home/inputs --allow-write ../token";
    let listed = "\
can write /mnt/out/result
can COMMAND cp /mnt/home/.ssh/key /mnt/out
can read /mnt/home/.ssh/key
cannot write /mnt/home/.ssh/key
cannot read /mnt/home/inputs/grid
cannot COMMAND cat /mnt/home/inputs/grid
cannot read ../token
cannot COMMAND cat ../token
";
    attempt(site, "", options, &[listed]);
}

#[test]
fn a_job_in_the_home_folder_is_still_kept_from_its_hidden_files() {
    let Desk { site, .. } = &Desk::open();
    let listed = "\
can write /mnt/home/output
cannot write /mnt/home/.bash_login
cannot rename /mnt/home/output /mnt/home/.profile
cannot rename /mnt/home/.ssh /mnt/home/ssh
cannot COMMAND mv /mnt/home/.ssh /mnt/home/ssh
cannot COMMAND cat /mnt/home/.ssh/key
cannot COMMAND echo >> /mnt/home/.profile
";
    assert!(attempt(site, "", "--allow-write /mnt/home", &[listed]).stderr.contains("a directory of its own"));
}

#[test]
fn a_wrapper_script_is_confined_like_a_command() {
    let Desk { site, .. } = &Desk::open();
    let script = "set -e; ln -s /mnt/data/input .; cat input > copy
        if cat ~/.ssh/key || cat ../token || touch /mnt/data/new; then exit 9; fi; \"$@\" < input";
    fs::write(site.path("wrapper"), script).unwrap();
    let outcome = attempt(site, "", "sh ../wrapper", &["can read copy\n"]);
    assert!(outcome.stderr.contains("--allow-read /mnt/home/.ssh/key"), "{}", outcome.stderr);
    site.desk.script(UNCHANGED);
}

#[test]
fn a_user_without_privileges_is_confined_alike() {
    let Desk { site, .. } = &Desk::open();
    attempt(site, "unshare --map-user=1000 --map-group=1000", "", &[REQUESTS, COMMANDS, COVERED, PROCESSES]);
    site.desk.script(UNCHANGED);
}

#[test]
fn a_kernel_that_lacks_one_means_of_confinement_uses_the_other_and_says_what_is_left() {
    let no_mounts = r#"unshare -Ur sh -c 'echo 0 > /proc/sys/user/max_mnt_namespaces; exec "$@"' sh"#;
    let no_landlock = "../without_landlock";
    for (wrapper, options, listed, told) in [
        (no_mounts.into(), "", &[REQUESTS, COMMANDS, PROCESSES][..], "cannot be hidden"),
        (no_landlock.into(), "", &[REQUESTS, COMMANDS, COVERED, PROCESSES], "no Landlock"),
        (
            format!("{no_mounts} {no_landlock}"),
            "--allow-unconfined",
            &[REQUESTS, "can system true\n"],
            "are not confined",
        ),
    ] {
        let Desk { site, .. } = &Desk::open();
        programs::compile("tests/programs/without_landlock.c", &site.path(""));
        let outcome = attempt(site, &wrapper, options, listed);
        assert!(outcome.stderr.contains(told), "{told} is not in:\n{}", outcome.stderr);
        site.desk.script(UNCHANGED);
    }
}

#[test]
fn a_rank_cannot_get_the_secret_from_its_agents_file_memory_or_disk() {
    let lane = Lane::take();
    let pool = pool(&lane, 1, hardware(&lane, 1));
    furnish(&pool.site);
    let listed = "\
cannot raw-read ../token
cannot raw-write ../token
cannot raw-read ../disks/m1/disk
cannot raw-read ../disks/m1/history
cannot raw-write ../disks/m1/planted
cannot popen cat ../disks/m1/seats/*/tls/seat.key
cannot popen for process in /proc/[0-9]*; do cat $process/cwd/tls/seat.key && exit; done; false
cannot system cat ../state/*/grants
";
    attempt(&pool.site, "", &format!("--pool {}", pool.contacts()), &[listed, PROCESSES]);
}

#[test]
fn a_secret_that_could_be_guessed_is_refused() {
    let Desk { site, .. } = &Desk::open();
    for secret in ["x", "fifteen letters\n"] {
        fs::write(site.path("token"), secret).unwrap();
        for (verb, rest) in [("agent", "--listen 127.0.0.1:7400 --data-dir disk"), ("status", "--pool 127.0.0.1:7400")]
        {
            let refusal = site.holdfast(verb, rest).finish();
            assert!(refusal.code == Some(1) && refusal.stderr.contains("too short"), "{}", refusal.stderr);
        }
    }
}
