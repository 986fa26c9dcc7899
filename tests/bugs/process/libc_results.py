"""Runs libc_results.c beside its libraries, with no fault."""
from subprocess import run

from harness import Job, build, fresh, main

LIBRARIES = [("libcore.so", "static int n; int count(void) { return ++n; }"), ("case/libcore.so", "int count(void) { return 42; }"),
             ("user.so", "int count(void); int use(void) { return count(); }", "-L.", "-lcore", "-Wl,-rpath,$ORIGIN")]


def check(way):
    def test(folder):
        fresh(cwd := fresh(folder, "job"), "case")
        for name, source, *flags in LIBRARIES:
            run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", name, *flags], input=source, text=True, cwd=cwd, check=True)
        job = Job(cwd, "-n", 1, build(folder, "libc_results.c", "-ldl"), way)
        return job.wait() == 0, f"code {job.wait(0)}. {job.last_words()}"

    main(test)
