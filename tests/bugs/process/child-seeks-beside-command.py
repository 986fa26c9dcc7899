#!/usr/bin/env -S python3 -B
# Bug E201.
"""A child's seek in a log that a command has too stops the job. It neither becomes an append nor waits for good."""
from harness import Job, fresh, main
from short_models import model, script

BEFORE = r"""#define LATER(name) "until [ -e " name " ]; do sleep .02; done;"
#define SEEKS(offset) "perl -e 'sysseek STDOUT, " offset ", 0; syswrite STDOUT, q(b)';"
void begin(char *child) {
    write(1, "aaaa", 4);
    if (!fork()) execl("/bin/sh", "sh", "-c", child, NULL);
}
"""
BACKGROUND = 'system("(" LATER("done") ") &"), put("go", "");'
CASES = {
    "background": 'begin(LATER("go") SEEKS("1") "touch done");' + BACKGROUND,
    "again": 'begin(SEEKS("3") "touch on;" LATER("go") SEEKS("1") "touch done"), await("on");' + BACKGROUND,
    "awaited": 'begin(LATER("go") SEEKS("1") "touch done"), system("touch go;" LATER("done"));',
}


def test(folder):
    cases = "".join(f'if (!strcmp(argv[1], "{name}")) {{ {body} }}\n' for name, body in CASES.items())
    program, jobs, wrong = model(folder, cases + "wait(NULL);", BEFORE), {}, []
    for name in CASES:
        cwd = fresh(folder, name)
        jobs[name] = Job(cwd, "-n", 1, script(cwd, f"{program} {name} > log"))
    for name, job in jobs.items():
        if (code := job.wait()) != 1 or "child process that has sought" not in job.stderr:
            wrong.append(f"{name}: code {code}, {(job.cwd / 'log').read_text()!r}, {job.last_words()}")
            break
    return not wrong, "; ".join(wrong) or "each has stopped"


main(test)
