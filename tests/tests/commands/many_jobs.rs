//! A pool takes job after job, and keeps next to nothing of those that have ended.

use std::fs;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::pool::Pool;
use holdfast_testbed::programs;

/// Runs so many jobs, each `large_every` with 900 kB of environment and 200 kB of arguments.
fn run_jobs(pool: &Pool, jobs: usize, large_every: usize, side_by_side: usize) {
    let (holdfast, contacts) = (programs::shipped("holdfast"), pool.contacts());
    let script = format!(
        r#"large=$(head -c 75000 /dev/urandom | base64 -w 0)
        run() {{ '{holdfast}' run --quiet --pool {contacts} -n 2 ./misfit 0 "$@"; }}
        run_large() (for n in 1 2 3 4 5 6 7 8 9; do export LARGE$n=$large; done; run $large $large)
        for launcher in $(seq {side_by_side}); do
            for job in $(seq {each}); do
                if [ $((job % {large_every})) = 0 ]; then run_large; else run; fi || exit
                echo $job
            done &
        done
        wait"#,
        each = jobs / side_by_side
    );
    let outcome = pool.site.start("jobs", pool.site.command(&pool.site.desk, "sh").args(["-c", &script])).finish();
    assert_eq!(outcome.stdout.lines().count(), jobs, "{}", outcome.stderr);
}

/// The most that any process of this name has in memory of its own, in MiB.
fn memory(pool: &Pool, name: &str) -> u64 {
    let processes = pool.machines().into_iter().flat_map(|machine| pool.host(&machine).processes());
    let size = |id| {
        let status = fs::read_to_string(format!("/proc/{id}/status")).ok()?;
        status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB")?.parse::<u64>().ok())
    };
    processes.filter(|it| it.name == name).filter_map(|it| size(it.id)).max().expect("it runs") >> 10
}

/// Of agents, of etcd, and of the fullest disk, in MiB.
fn usage(pool: &Pool) -> [u64; 3] {
    let disk = pool.machines().iter().map(|machine| pool.disk_usage(machine)).max().expect("there are machines");
    [memory(pool, "holdfast"), memory(pool, "etcd"), disk >> 20]
}

fn pool(lane: &Lane) -> Pool {
    let pool = crate::pool(lane, 3, "--slots 8");
    programs::compile("tests/programs/misfit.c", &pool.site.path("work"));
    pool
}

#[test]
fn large_environments_and_command_lines_do_not_pile_up() {
    let lane = Lane::take();
    let pool = pool(&lane);
    run_jobs(&pool, 10, 1, 2);
    let before = usage(&pool);
    run_jobs(&pool, 50, 1, 2);
    let after = usage(&pool);
    assert!(before.iter().zip(after).all(|(before, after)| after < before + 30), "from {before:?} to {after:?} MiB");
}

/// Agents remember 1,000 jobs and 4,096 entries of the cluster log, and etcd 5,000 entries more and a file of 64 MiB.
#[test]
#[ignore = "`make soak` runs it"]
fn ten_thousand_jobs_leave_memory_flat() {
    let lane = Lane::take();
    let pool = pool(&lane);
    let thousand = |round| {
        run_jobs(&pool, 1_000, 10, 8);
        let now = usage(&pool);
        println!("after {round},000 jobs: {now:?} MiB in an agent, in etcd and on a disk");
        now
    };
    let rounds = Vec::from_iter((1..=10).map(thousand));
    for (figure, slack) in [8, 24, 128].into_iter().enumerate() {
        let most = |rounds: &[[u64; 3]]| rounds.iter().map(|round| round[figure]).max().expect("there are five");
        assert!(most(&rounds[5..]) <= most(&rounds[..5]) + slack, "figure {figure} grows");
    }
}
