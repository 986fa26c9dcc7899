#!/usr/bin/env -S python3 -B
# Bug E10.
"""A disk that fills up amid a write must cost only time, however a program without Holdfast's libraries is started."""
import subprocess

from full_disk import full_disk
from harness import Job, fresh, main, wait_for
from short_models import model

SIZE = 300_000
TOOL = r"""#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static char bytes[SIZE];
static void tick(int number) {}
static void *put(void *unused) { return (void *)write(creat("disk/result", 0644), bytes, SIZE); }
int main(int count, char **words) {
    pthread_t thread;
    void *written;
    if (count > 1 && !strcmp(words[1], "bare")) execve("/bin/sh", (char *[]){"sh", "-c", "/bin/cat ../expected > disk/result", 0}, 0);
    for (int at = 0; at < SIZE; at++) bytes[at] = at % 251;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), ualarm(5000, 5000);
    pthread_create(&thread, 0, put, 0), pthread_sigmask(SIG_BLOCK, &(sigset_t){1 << (SIGALRM - 1)}, 0), pthread_join(thread, &written);
    ualarm(0, 0);
    return written != (void *)SIZE || getenv("THEN") && execl(getenv("THEN"), "idle", NULL);
}
"""
NARROW = r"""static char bytes[SIZE];
static int call(int number, int a, int b, int c) {
    __asm__ volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b), "d"(c) : "memory");
    return number;
}
void _start(void) {
    for (int at = 0; at < SIZE; at++) bytes[at] = at % 251;
    call(1, call(4, 1, (int)bytes, SIZE) != SIZE, 0, 0);
}
"""
WAYS = {
    "child": 'return pclose(popen("../tool", "r")) + MPI_Finalize();',
    "interpreter": 'return system("../text") + MPI_Finalize();',
    "descriptor": 'if (!fork()) _exit(fexecve(open("../tool", O_RDONLY), (char *[]){"tool", 0}, (char *[]){0})); wait(0);',
    "bare": 'system("../tool bare");',
    "outliving": 'if (rank == 0) popen("exec > /dev/null 2>&1; while kill -0 $PPID; do sleep 0.1; done; ../tool; touch done", "r");\nMPI_Finalize();\nif (rank) await("done");\nreturn 0;',
    "narrow": 'system("../narrow > disk/result");',
}


def test(folder):
    for name, source, *flags in ("tool", TOOL, "-pthread"), ("narrow", NARROW, "-m32", "-nostdlib", "-fno-pic"):
        subprocess.run(["cc", "-static", "-w", f"-DSIZE={SIZE}", *flags, "-xc", "-o", folder / name, "-"], input=source, text=True, check=True)
    (folder / "expected").write_bytes(expected := bytes(at % 251 for at in range(SIZE)))
    (folder / "sh").symlink_to("tool")
    (folder / "text").write_text(f"#!{folder}/sh\n")
    (folder / "text").chmod(0o755)
    runs_narrow = subprocess.run("./narrow", shell=True, cwd=folder, capture_output=True, check=False).returncode == 0
    commands = {way: ["-n", 1 + (way == "outliving"), model(folder, body, name=way)] for way, body in WAYS.items() if way != "narrow" or runs_narrow}
    first, wrong = ["-n", 1, "--env", f"THEN={model(folder, '', name='idle')}"], []
    for way, words in {**commands, "script": [*first, folder / "text"], "wrapper": [*first, folder / "tool"]}.items():
        disk = full_disk(cwd := fresh(folder, f"run-{way}"), "disk")
        (disk / "filler").write_bytes(bytes(900_000))
        job = Job(cwd, *words)
        wait_for(f"the pause of {way}", lambda job=job: "disk or quota is full" in job.stderr or job.process.poll() is not None, 90)
        (disk / "filler").unlink()
        if (job.wait(), (disk / "result").read_bytes()) != (0, expected):
            wrong.append(way)
    return not wrong, f"bytes are lost by {wrong or 'none'}"


main(test)
