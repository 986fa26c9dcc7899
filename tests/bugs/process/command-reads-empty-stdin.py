#!/usr/bin/env python3
# Bug E6.
"""A rank, its commands and its children share its standard input, so that each line is read once. That holds through a loss and an `attach`."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = r"""
    char own[3] = "";
    system("read line; echo $line"), read(0, own, 2), printf("%s", own), fflush(stdout);
    system("read line; touch begun; until [ -e go ]; do sleep 0.05; done; echo $line");
    FILE *one = popen("read line; echo $line", "r");
    long first = sum(one);
    FILE *other = popen("read line; echo $line", "r");
    printf("%ld %ld\n", first, sum(other)), pclose(one), pclose(other);
    read(0, own, 2), printf("%s", own), fflush(stdout), system("wc -l"), printf("%ld\n", sum(stdin));
"""


def test(folder):
    pool, program, numbers = Pool(folder, 3, 1), model(folder, BODY), folder / "bin/numbers"
    numbers.write_text("".join(f"{number}\n" for number in range(1, 1001)))
    for index, text in enumerate([None, f"exec {program} < {numbers}", f"seq 1000 | {program}"]):
        cwd = fresh(folder, f"run{index}")
        job = Job(cwd, "-n", 1, script(cwd, text) if text else program, pool=pool, stdin=subprocess.DEVNULL if text else numbers.open())
        job.until("the command runs", (cwd / "begun").exists)
        job.kill_rank(0)
        if index < 2:
            job.attach(pool)
        (cwd / "go").touch()
        if (job.wait(), job.stdout) != (0, "1\n2\n3\n4 5\n6\n994\n0\n"):
            return False, f"{text} gives code {job.process.poll()} and {job.stdout!r}: {job.last_words()}"
    program = model(folder, 'system("true"), system("cat");', name="reader")
    for code, sent in enumerate([b"", b"more may come"]):
        reader, writer = os.pipe()
        os.write(writer, sent)
        job = Job(fresh(folder, f"open{code}"), "-n", 1, program, stdin=reader)
        if job.wait() != code or "< /dev/null" not in job.stderr:
            return False, f"an open pipe with {sent} gives code {job.process.poll()}: {job.last_words()}"
    return True, "each line is read once, and an input that cannot be passed on is named"


main(test)
