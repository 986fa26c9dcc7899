//! The command line, to people who are used to Slurm, `mpiexec` and kubectl.

use holdfast_testbed::cores::Lane;
use holdfast_testbed::job::Outcome;
use holdfast_testbed::programs::{self, shipped};
use holdfast_testbed::site::Site;

use crate::pool;

/// Without the variable that names the secret.
fn command(site: &Site, line: &str) -> Outcome {
    let mut words = line.split(' ');
    let mut command = site.command(&site.desk, &shipped(words.next().unwrap()));
    site.start("habit", command.args(words).env_remove("HOLDFAST_TOKEN_FILE")).finish()
}

#[test]
fn a_pool_is_named_once_and_its_jobs_go_by_name() {
    let lane = Lane::narrow();
    let pool = pool(&lane, 3, "--slots 2");
    programs::compile("tests/programs/logbook.c", &pool.site.path("work"));
    let holdfast = |line: &str| command(&pool.site, &format!("holdfast {line}"));
    assert!(holdfast("jobs").stderr.contains("holdfast use"));
    holdfast(&format!("use {} --token-file ../token", pool.contacts())).succeeded();

    for name in ["spinup", "twin", "twin"] {
        holdfast(&format!("run --ntasks 1 --detach -J {name} ./logbook")).succeeded();
    }
    assert!(holdfast("cancel twin").stderr.contains("jobs 2 and 3 are both named twin"));
    holdfast("scancel spinup 2").succeeded();
    let running = holdfast("squeue").succeeded().stdout;
    assert!(running.matches("twin").count() == 1 && !running.contains("spinup"), "{running}");
    holdfast("cancel twin").succeeded();

    let ocean = format!("{} --profile small --steps 5", shipped("ocean"));
    holdfast(&format!("run -n 2 --machines 3 {ocean}")).succeeded();
    assert!(!holdfast("jobs --all").stdout.contains("ocean"), "--machines did not mean a local pool");
    command(&pool.site, &format!("mpiexec -n 2 {ocean}")).succeeded();
    assert!(holdfast("jobs --all").stdout.contains("ocean"), "mpiexec did not use the pool");
    assert!(holdfast("drain m9").stderr.contains("m9"), "drain did not use the pool");
    holdfast("use local").succeeded();
    assert_eq!(holdfast("jobs").code, Some(2));
}

#[test]
fn a_mistake_gets_one_line_that_says_what_to_write() {
    let lane = Lane::narrow();
    let site = Site::open(lane.cores());
    for (line, advice) in [
        ("holdfast run --chekpoint-every 5s -n 2 true", "did you mean --checkpoint-every?"),
        ("holdfast stauts", "did you mean status?"),
        ("holdfast run --protect globl -n 2 true", "did you mean global?"),
        ("holdfast run -np 2 true", "write -n for -np"),
        ("holdfast run --nodes 2 -n 2 true", "--slots"),
        ("holdfast run true -n 2", "options come before the program"),
        ("holdfast status --pool head", "write HOST:PORT"),
        ("holdfast check -n 2 ./missing", "there is no program"),
        ("holdfast get pods", "holdfast jobs"),
        ("mpirun --hostfile hosts true", "--hostfile does not set the number of ranks"),
        ("mpirun -np 2 --output-filename out true", "--output-filename is not supported"),
    ] {
        let Outcome { code, stderr, .. } = command(&site, line);
        assert!(code == Some(2) && stderr.lines().count() == 1 && stderr.contains(advice), "{line}: {stderr}");
    }
}

#[test]
fn job_scripts_for_mpich_and_for_open_mpi_run() {
    let lane = Lane::narrow();
    let site = Site::open(lane.cores());
    let script = format!("echo rank $OMPI_COMM_WORLD_RANK $A; exec {} --profile small --steps 5", shipped("ocean"));
    std::fs::write(site.path("work/job.sh"), script).unwrap();
    for launcher in [
        "mpirun -np 2 --mca btl ^openib --map-by ppr:1:node --bind-to=none -H a,b --report-bindings -x A=b",
        "mpiexec -launcher ssh -iface ib0 -f hosts -ppn 1 -genv A b -prepend-rank -n 2",
    ] {
        let Outcome { stdout, stderr, .. } = command(&site, &format!("{launcher} sh job.sh")).succeeded();
        assert!(stderr.contains("all ranks run on this computer"), "{launcher}: {stderr}");
        assert!(stdout.contains("rank 0 b") && stdout.contains("rank 1 b"), "{launcher}: {stdout}");
    }
    assert!(command(&site, "mpirun sh job.sh").succeeded().stderr.contains("starting one rank"));
    assert!(command(&site, "mpifort --showme:link").succeeded().stdout.contains("-lmpichfort"));
}
