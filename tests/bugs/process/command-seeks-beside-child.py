#!/usr/bin/env -S python3 -B
# Bug E201.
"""While a child of its rank lives, a command's bytes land in that rank's log where they belong, or the job stops and says why."""
from harness import Job, fresh, main
from short_models import model, script

BEFORE = r"""#define LATER(name) "until [ -e " name " ]; do sleep .02; done;"
#define SEEKS(offset) "perl -e 'sysseek STDOUT, " offset ", 0; syswrite STDOUT, q(b)'"
void begin(int offset, char *child) {
    write(1, "aaaa", 4), lseek(1, offset, SEEK_SET);
    if (!fork()) execl("/bin/sh", "sh", "-c", child, NULL);
}
"""
END = 'put("go", ""), wait(NULL);'
# Each has the program; and what it leaves in the log and in `kept`, or else the words of its stop.
CASES = {
    "seeks": ('begin(4, LATER("go")), system(SEEKS("1")), put("kept", "");', "has sought in a log"),
    "seeks-later": ('begin(4, LATER("go")), system("(" LATER("on") SEEKS("1") ") &"), put("on", "");', "has sought in a log"),
    "stays": ('begin(4, LATER("go") "printf c"), system(SEEKS("4"));', ("aaaabc", None)),
    "middle": ('begin(1, LATER("go") "printf c"), system("printf b; cp log kept");', ("abca", "abaa")),
    "middle-both": ('begin(1, LATER("go") "printf c; touch done"), system("printf b; touch go;" LATER("done"));', "at once in the middle"),
    "rank-seeks": ('begin(4, LATER("go") "printf d"), system("printf b"), lseek(1, 1, SEEK_SET), write(1, "c", 1);', ("acdab", None)),
}


def test(folder):
    cases = "".join(f'if (!strcmp(argv[1], "{name}")) {{ {body} }}\n' for name, (body, _) in CASES.items())
    program, wrong = model(folder, cases + END, BEFORE), []
    for name, (_, wanted) in CASES.items():
        cwd = fresh(folder, name)
        job = Job(cwd, "-n", 1, script(cwd, f"{program} {name} > log"))
        code, kept = job.wait(), cwd / "kept"
        found = (cwd / "log").read_text(), kept.read_text() if kept.exists() else None
        has_stopped = code == 1 and found[1] is None and isinstance(wanted, str) and wanted in job.stderr
        if not has_stopped and (code, found) != (0, wanted):
            wrong.append(f"{name}: code {code}, {found}, {job.last_words()}")
    return not wrong, "; ".join(wrong) or "each was right, or has stopped"


main(test)
