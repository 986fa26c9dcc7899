#!/usr/bin/env -S python3 -B
# Bug I4.
"""A child that runs again must not add to a System V segment twice, nor a later one miss what is on a lost machine.
It may use a segment that it makes without a key."""
from harness import Job, Pool, fresh, main
from short_models import model

BODY = r"""
int is_later = !strcmp(argv[1], "later"), key = strcmp(argv[1], "private") ? 77 : IPC_PRIVATE, status;
for (int round = 0; round <= is_later; round++) {
    if (round) close(creat("first", 0644)), fputs("waiting\n", stderr), await("go");
    if (!fork()) {
        int id = shmget(key, 4, IPC_CREAT | 0600), *sum = shmat(id, 0, 0);
        ++*sum;
        if (!is_later) fputs("waiting\n", stderr), await("__pycache__/replay");
        _exit(*sum - round);
    }
    wait(&status);
}
printf("%d\n", WEXITSTATUS(status));
"""


def test(folder):
    program, wrong = model(folder, BODY, "#include <sys/shm.h>"), []
    for way, options in ("again", []), ("again", ["--allow-ipc"]), ("private", []), ("private", ["--allow-ipc"]), ("later", []):
        pool = Pool(folder, 3 if way == "later" else 1, 1, setup=lambda _: 'set -- unshare --ipc "$@"')
        job = Job(fresh(folder, "-".join([way, *options])), "-n", 1, *options, program, way, pool=pool)
        job.until("the child", lambda job=job: "waiting" in job.stderr)
        if way == "later":
            pool.crash(job.where(0)["machine"])
        else:
            job.kill_rank(0)
        job.mark_replay()
        (job.cwd / "go").touch()
        found = job.wait(), job.stdout
        is_named = way != "private" and found[0] != 0 and not found[1] and "uses a System V object" in job.stderr
        if found != (0, "1\n") and not is_named:
            wrong.append(f"{way} {options}: {found}, {job.last_words()}")
        pool.close()
    return not wrong, "; ".join(wrong) or "each sum was right, or the job has stopped"


main(test)
