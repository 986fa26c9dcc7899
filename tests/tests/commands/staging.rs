//! The pool keeps its own copy of a job's program, and `--stage` runs one that only the launcher's computer has.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use holdfast_testbed::cores::Lane;
use holdfast_testbed::job::Outcome;
use holdfast_testbed::pool::Pool;
use holdfast_testbed::{programs, wait};

use crate::{hardware, pool};

#[test]
fn a_staged_program_outlives_every_machine_that_was_given_it() {
    let lane = Lane::narrow();
    let mut pool = pool(&lane, 4, "--slots 2");
    // Each host has a /dev/shm of its own. The program needs a library from there too.
    let desk = &pool.site.desk;
    let source = programs::repository().join("tests/programs/logbook.c");
    desk.script("cd /dev/shm; echo 'int own;' | gcc -shared -o libown.so -x c -");
    let link = "-Wl,--no-as-needed -L. -lown -Wl,-rpath,/dev/shm";
    desk.script(&format!("cd /dev/shm; mpicc.mpich -o logbook '{}' {link}", source.display()));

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
    let lane = Lane::narrow();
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

#[test]
fn ranks_are_restored_on_a_newcomer_after_their_program_and_library_are_rebuilt_or_deleted() {
    const IN_PLACE: &str = "echo 'int twice(int x) { return 3 * x; }' | gcc -shared -fPIC -o new.so -x c -
        cat new.so > libplug.so; cp /bin/false new; mv new plugged";
    let lane = Lane::narrow();
    let mut pool = pool(&lane, 4, "--slots 1");
    let (work, source) = (pool.site.path("work"), programs::repository().join("tests/programs/plugged.c"));
    let in_work = |pool: &Pool, script: &str| pool.site.desk.script(&format!("cd '{}'; {script}", work.display()));
    for (command, linked, change) in [
        ("1000s ./plugged", "-lplug", IN_PLACE),
        ("500ms ./plugged", "-lplug", "rm plugged libplug.so"),
        ("500ms sh job.sh", "", IN_PLACE),
    ] {
        in_work(
            &pool,
            "rm -f stop; echo 'int twice(int x) { return 2 * x; }' | gcc -shared -fPIC -o libplug.so -x c -",
        );
        let link = format!("-L. -Wl,--no-as-needed {linked} -Wl,-rpath,$PWD");
        in_work(&pool, &format!("mpicc.mpich -o plugged '{}' {link}; echo ./plugged > job.sh", source.display()));
        let mut job = pool.holdfast("run", &format!("-n 4 --checkpoint-every {command}"));
        job.until_events("every rank started", |history| history.placement().len() == 4);
        job.until_printed(2);
        if command.starts_with("500ms") {
            job.until_all_saved(4);
        }
        in_work(&pool, change);
        job.until_printed(20);
        let newcomer = pool.add(&hardware(&lane, "--slots 1"));
        pool.until_status("the newcomer has a seat", |status| status.coordinators().len() == 5);
        let victim = job.history().machine_of(0);
        pool.destroy(&[&victim]);
        job.until_recovered_from(&[&victim]);
        job.until_events("the rank is on the newcomer", |history| history.machine_of(0) == newcomer);
        job.until_printed(2);
        fs::write(work.join("stop"), "").unwrap();
        let Outcome { stdout, history, .. } = job.finish().succeeded();
        assert!(stdout == (0..stdout.lines().count()).map(|step| format!("{}\n", 2 * step)).collect::<String>());
        assert_eq!(history.restorations().count(), 1, "{command}");
    }
}

#[test]
fn a_damaged_copy_of_the_program_is_never_run() {
    let lane = Lane::narrow();
    let mut pool = pool(&lane, 5, "--slots 2");
    programs::compile("tests/programs/logbook.c", &pool.site.path("work"));
    let mut job = pool.holdfast("run", "-n 1 --checkpoint-every 500ms ./logbook");
    job.until_all_saved(1);
    let host = job.history().machine_of(0);
    for spare in pool.machines().iter().filter(|machine| **machine != host) {
        let copy = || pool.files(spare).into_iter().find(|(path, _)| path.ends_with("logbook"));
        let (path, _) = wait::within(wait::PATIENCE, "a copy of the program", copy);
        // The first page has the build id, and the second the code.
        fs::File::options().write(true).open(path).unwrap().write_all_at(&[0xcc; 4096], 4096).unwrap();
    }
    pool.destroy(&[&host]);
    job.until_recovered_from(&[&host]);
    job.until_printed(2);
    fs::write(pool.site.path("work/stop"), "").unwrap();
    let outcome = job.finish().succeeded();
    assert_eq!(outcome.history.restorations().count(), 1, "{}", outcome.stderr);
}

#[test]
fn ranks_are_restored_after_holdfast_itself_is_overwritten_and_then_deleted() {
    let lane = Lane::narrow();
    let mut pool = pool(&lane, 5, "--slots 1");
    let program = programs::compile("tests/programs/logbook.c", &pool.site.path("work"));
    let dist = Path::new(&programs::shipped("holdfast")).ancestors().nth(2).unwrap().display().to_string();
    let on_machines = |pool: &Pool, script: &str| pool.machines().iter().for_each(|it| pool.host(it).script(script));
    // Each machine has an installation of its own to spoil.
    on_machines(&pool, &format!("cp -a '{dist}/lib' /dev/shm/lib; mount --bind /dev/shm/lib '{dist}/lib'"));
    let mut job = pool.holdfast("run", &format!("-n 3 --checkpoint-every 500ms {program}"));
    job.until_all_saved(3);

    on_machines(&pool, "cat /bin/false > /dev/shm/lib/libmpich.so.12");
    job.until_events("every rank crashed and was restored", |history| {
        history.placement().values().all(|process| process.epoch > 0) && history.replaying().is_empty()
    });
    on_machines(&pool, &format!("rm -r /dev/shm/lib/*; mount -t tmpfs empty '{dist}/bin'"));
    let victim = job.history().machine_of(0);
    pool.destroy(&[&victim]);
    job.until_recovered_from(&[&victim]);
    job.until_printed(6);
    fs::write(pool.site.path("work/stop"), "").unwrap();
    let outcome = job.finish().succeeded();
    assert!(!outcome.stderr.contains("passed over"), "{}", outcome.stderr);
    let expected: String =
        (0..outcome.stdout.lines().count() / 3).map(|step| format!("rank 0 step {step}\n")).collect();
    assert!(fs::read_to_string(pool.site.path("work/log.0")).unwrap() == expected);
}
