#!/usr/bin/env python3
# Bug L40.
"""After `restart` the files must be those of one run, however a command has changed them, and although it had not ended.
What it has only opened for writing keeps its user's change."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

SCRIPT = """set -e
echo $(($(cat count) + 1)) > count
sed -i s/^/x/ edited
mkdir made; cd made; name=log; printf 1 >> "../$name"; printf 1 >> new; cd ..
mv -f second third; mv first second; printf 0 > first
rm -r tree
printf b | dd of=patched bs=1 seek=$(grep -o b patched | wc -l) conv=notrunc 2> /dev/null
"""
OLD = {"count": "0\n", "edited": "a\n", "log": "a", "first": "1", "second": "2", "third": "3", "tree/leaf": "", "patched": "aaa", "input": "a"}
RIGHT = {"count": "1\n", "edited": "xa\n", "log": "a1", "made/new": "1", "first": "0", "second": "1", "third": "2", "patched": "baa", "input": "b"}
COMMAND = "sh note; touch ran; while test -e stay; do sleep 0.05; done"


def restarted(folder, program, name, stays):
    cwd = fresh(folder, name)
    (cwd / "tree").mkdir()
    for file, text in (OLD | {"hold": "", "wait": ""} | ({"stay": ""} if stays else {})).items():
        (cwd / file).write_text(text)
    (cwd / "note").write_text(SCRIPT + ": <> input\n" * (not stays))
    options = "--checkpoint-every", "300ms", "--archive", folder / f"{name}-archive", "--archive-every", "600s"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, program, "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has run", lambda: (cwd / "ran").exists() if stays else "appended" in job.stdout)
    stop(job.process)
    (cwd / "wait").unlink(), (cwd / "stay").unlink(missing_ok=True), (cwd / "input").write_text("b")
    again = subprocess.run([HOLDFAST, "restart", options[3]], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    found = {file: (cwd / file).read_text() for file in OLD | RIGHT if (cwd / file).exists()}
    return [f"{name}: `restart` exited with {again.returncode}, and left {found}: {again.stderr}"] * ((again.returncode, found) != (0, RIGHT))


def test(folder):
    program = compile_cases(folder, f'-DAPPENDS="{COMMAND}"')
    wrong = restarted(folder, program, "ended", False) + restarted(folder, program, "running", True)
    return not wrong, "; ".join(wrong) or "the files are those of one run"


main(test)
