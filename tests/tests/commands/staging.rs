//! `--stage` runs a program that only the launcher's computer has.

use std::fs;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::{programs, wait};

use crate::{hardware, pool};

#[test]
fn a_staged_program_outlives_every_machine_that_was_given_it() {
    let lane = Lane::take();
    let mut pool = pool(&lane, 4, "--slots 2");
    // Each host has a /dev/shm of its own. The program needs a library from there too.
    let desk = &pool.site.desk;
    let source = programs::repository().join("tests/programs/logbook.c");
    desk.script("cd /dev/shm; echo 'int own;' | gcc -shared -o libown.so -x c -");
    let link = "-Wl,--no-as-needed -L. -lown -Wl,-rpath,/dev/shm";
    desk.script(&format!("cd /dev/shm; mpicc.mpich -o logbook '{}' {link}", source.display()));

    let refused = pool.holdfast("run", "-n 4 /dev/shm/logbook").finish();
    assert!(refused.code == Some(1) && refused.stderr.contains("no machine can run"), "{}", refused.stderr);

    let mut job = pool.holdfast("run", "-n 4 --stage --checkpoint-every 500ms /dev/shm/logbook");
    for founder in pool.machines() {
        pool.add(&hardware(&lane, "--slots 2"));
        pool.until_status("the newcomer has a seat", |status| status.coordinators().len() == 5);
        job.until_all_saved(4);
        pool.destroy(&[&founder]);
        pool.until_status("the founder was given up", |status| status.machines.len() == 4);
        job.until_recovered_from(&[&founder]);
    }
    fs::write(pool.site.path("work/stop"), "").unwrap();
    let outcome = job.finish().succeeded();
    assert!(
        outcome.history.restorations().count() >= 4 && !outcome.stderr.contains("passed over"),
        "{}",
        outcome.stderr
    );
    let steps = outcome.stdout.lines().count() / 4;
    let expected: String = (0..steps).map(|step| format!("rank 3 step {step}\n")).collect();
    assert!(fs::read_to_string(pool.site.path("work/log.3")).unwrap() == expected);
    let has_program = |machine: &String| pool.files(machine).iter().any(|(path, _)| path.ends_with("logbook"));
    wait::until("the staged files to be deleted", || !pool.machines().iter().any(has_program));
}

#[test]
fn a_scripts_program_and_a_library_that_it_loads_are_staged_and_restored() {
    let lane = Lane::take();
    let mut pool = pool(&lane, 4, "--slots 2");
    let (desk, source) = (&pool.site.desk, programs::repository().join("tests/programs/plugged.c"));
    desk.script("cd /dev/shm; echo 'int twice(int x) { return 2 * x; }' | gcc -shared -fPIC -o libplug.so -x c -");
    desk.script(&format!("cd /dev/shm; mpicc.mpich -o plugged '{}'", source.display()));
    desk.script("cd /dev/shm; printf '#!/bin/sh\\n/dev/shm/plugged\\necho ended >> log\\n' > job.sh; chmod +x job.sh");

    let refused = pool.holdfast("run", "-n 4 --stage /dev/shm/job.sh").finish();
    assert!(refused.code == Some(1) && refused.stderr.contains("--stage-also"), "{}", refused.stderr);

    let also = "--stage-also /dev/shm/plugged --stage-also /dev/shm/libplug.so";
    let mut job = pool.holdfast("run", &format!("-n 4 --stage {also} --checkpoint-every 500ms /dev/shm/job.sh"));
    job.until_all_saved(4);
    let victim = job.history().machine_of(0);
    pool.destroy(&[&victim]);
    job.until_recovered_from(&[&victim]);
    job.until_printed(2);
    fs::write(pool.site.path("work/stop"), "").unwrap();
    let printed = job.finish().succeeded().stdout;
    assert!(printed == (0..printed.lines().count()).map(|step| format!("{}\n", 2 * step)).collect::<String>());
    assert_eq!(fs::read_to_string(pool.site.path("work/log")).unwrap(), "ended\n".repeat(4));
}
