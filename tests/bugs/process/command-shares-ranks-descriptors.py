#!/usr/bin/env -S python3 -B
# Bug E44.
"""A command, a filter and what they leave running have their rank's descriptors and share their positions, as under MPICH."""
from harness import CannotRun, Job, Pool, fresh, main, stock
from short_models import model, script

BEFORE = r"""
FILE *filter;
void step(char kind, char *text) {
    char line[3] = "";
    int number = *text - '0';
    if (kind == '!' && system(text)) abort();
    if (kind == '|') filter = popen(text, "w");
    if (kind == '+') fprintf(filter, "%s\n", text), fflush(filter);
    if (kind == '.' && pclose(filter)) abort();
    if (kind == '=') dup2(fileno(filter), 1);
    if (kind == 'o') dup2(open(text + 1, O_RDWR | O_CREAT, 0644), number);
    if (kind == 'w') dprintf(number, "%s\n", text + 1);
    if (kind == 'r') read(number, line, 2), dprintf(1, "rank %s", line);
    if (kind == 's') lseek(number, atoi(text + 1), SEEK_SET);
    if (kind == 't') dprintf(1, "at %ld\n", (long)lseek(number, 0, SEEK_CUR));
    if (kind == 'x') close(number);
    if (kind == 'p') put(text, "");
    if (kind == '?') await(text);
    if (kind == 'c' && !fork()) execl("/bin/sh", "sh", "-c", text, NULL);
    if (kind == 'j') wait(NULL);
}
"""
BODY = "for (char **word = argv + 1; *word; word++) step(**word, *word + 1);"
LATER = "until [ -e go ]; do sleep .02; done"
# Each is a script, in which M is the program.
CASES = {
    "log": "M w1a '!echo b; cp log kept' w1c > log",
    "joint log": "exec M w1a '!echo b; echo c >&2; echo d' w2e > log 2>&1",
    "third": "{ M w3a '!echo b >&3' w3c; echo d >&3; } 3> log",
    "pipe": "M '!echo a; echo b >&3; echo c' 3>&1 | cat",
    "stream": "M '!echo a; echo b >&3; echo c' 3>&1",
    "swapped": "M '!echo a; echo b >&3' 3>&1 > log",
    "null": "M '!echo a >&3' 3> /dev/null",
    "closed": "M x1 '!! echo a 2> /dev/null' w2b 2> log",
    "update": "seq 5 > data; M o7data r7 '!read x <&7; echo tool $x; echo X >&7' t7 r7 s70 r7",
    "rewinds": "M w1aaaa '!perl -e \"sysseek STDOUT, 1, 0; syswrite STDOUT, q(b)\"' w1c > log",
    "input": "seq 5 > data; { M r0 '!read x; echo tool $x' r0; cat; } < data",
    "outside": "M r3 '!read x <&3; echo tool $x; cat /dev/fd/3' r3 3< ../deck",
    "copy": "seq 5 > data; exec 3< data; rm data; M r3 '!read x <&3; echo tool $x' r3",
    "nameless": "M o7data '!rm data; echo a >&7' w7b s70 '!cat <&7'",
    "late": f"exec M w1a '!({LATER}; echo c; touch done) &' w1b pgo ?done w1d t1 > log",
    "late input": f"seq 5 > data; M r3 '!({LATER}; read x <&3; echo $x > got; touch done) &' r3 pgo ?done r3 3< data",
    "late update": f"seq 5 > data; M o7data w7a '!({LATER}; echo c >&7; touch done) &' w7b pgo ?done w7d",
    "late rewind": f"M w1aaaa '!({LATER}; echo c; touch done) &' s10 w1b pgo ?done t1 > log",
    "late pipe": f"M '!({LATER}; seq 50000; touch done) &' w1a pgo ?done w1b | cat",
    "late script": f"{{ M '!({LATER}; echo c; touch done) &' w1a; echo b; touch go; until [ -e done ]; do sleep .02; done; echo d; }} > log",
    "late closed": f"M o1log '!({LATER}; echo b; touch done) &' w1a x1 pgo ?done",
    "own session": f"M '!setsid -f sh -c \"{LATER}; echo b; touch done\"' w1a pgo ?done w1c > log 2>&1",
    "beside script": f"exec > log; ({LATER}; echo c; touch done) & M w1a '!echo b' pgo ?done '!echo d' w1e; wait; echo f",
    "beside child": f"M w1a 'c{LATER}; echo c; touch done' '!echo b; touch go; until [ -e done ]; do sleep .02; done; echo d' w1e j w1f > log",
    "late beside child": f"M w1a 'c{LATER}; echo b' '!(until [ -e on ]; do sleep .02; done; echo d; touch done) &' pgo j w1c pon ?done w1e > log",
    "filter": "M w1a '|read x; echo $x; echo $x >&3; touch done; cat' +b ?done w1c +d . w1e > log 3> third",
    "filter pipe": "M '|cat >&3' +a . w3b 3>&1 | cat",
    "into filter": f"M '|cat > log' = w1a '!({LATER}; echo c) & echo b' pgo x1 .",
    "late locked": f"( flock 9; M w9a '!({LATER}; echo c >&9; touch done) &' w9b pgo ?done w9d; echo e >&9 ) 9> lock",
    "lock": "( flock 9; M '!exec 9>&-; sleep 5 > /dev/null 2>&1 &' ) 9> lock; flock -n lock echo free",
}


def outcome(job):
    code = job.wait()
    return code, job.stdout, {it.name: it.read_bytes() for it in job.cwd.iterdir() if it.is_file() and it.name != "job.sh"}


def test(folder):
    program, pool, wrong = model(folder, BODY, BEFORE), Pool(folder, 1, 1), []
    (folder / "deck").write_text("1\n2\n3\n")
    for index, (name, text) in enumerate(CASES.items()):
        places = [fresh(folder, f"{kind}{index}") for kind in ("stock", "local", "named")]
        scripts = [script(cwd, text.replace("M ", f"{program} ")) for cwd in places]
        if not (theirs := stock(places[0], "-n", 1, scripts[0])):
            raise CannotRun("MPICH is not installed")
        jobs = Job(places[1], "-n", 1, scripts[1]), Job(places[2], "-n", 1, scripts[2], pool=pool)
        wanted = outcome(theirs)
        wrong += [f"{name}: {found!s:.150} for {wanted!s:.150} {job.last_words()}" for job in jobs if (found := outcome(job)) != wanted]
    return not wrong, "; ".join(wrong) or f"all {len(CASES)} are as under MPICH"


main(test)
