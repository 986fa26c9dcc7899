#!/usr/bin/env python3
# Bug L120.
"""A launcher is killed. At once its user edits files that the job has changed, and puts an old file and a link under names that it has used.
`restart` must give the files of one run, and keep and name a copy of each of those, but of no other. So it must in a copy of the directory."""
import shutil
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

COMMAND = ("test -e wait || exit 0; echo job >rewritten; echo job 1<>updated; echo job >made; echo job >own; ln -s own link;"
           "mv input used")
EDITS = {"rewritten": "my edit", "updated": "mine", "made": "my notes"}


def restarted(folder, program, is_copied):
    cwd, archive = fresh(folder, f"job{is_copied}"), folder / f"archive{is_copied}"
    for name in ["rewritten", "updated", "input", "draft", "hold", "wait"]:
        (cwd / name).write_text(name)
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", program, "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has run", lambda: "appended" in job.stdout)
    job.process.kill(), job.process.wait()
    # Files' times may be as coarse as the kernel's tick.
    time.sleep(0.02)
    for name, text in EDITS.items():
        (cwd / name).write_text(text)
    (cwd / "wait").unlink(), (cwd / "link").unlink(), (cwd / "link").symlink_to("my target")
    wanted = EDITS | {"link": "my target"}
    if is_copied:
        shutil.copytree(cwd.rename(folder / "original"), cwd, symlinks=True)
    else:
        (cwd / "draft").rename(cwd / "input")
        wanted["input"] = "draft"
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    read = lambda path: os.readlink(path) if path.is_symlink() else path.read_text()
    copies = {path.name: read(path) for path in cwd.glob(".holdfast-undo-*/*/*") if str(path) in again.stderr}
    left = {path.name: read(path) for path in cwd.glob("[!.d]*")}
    return (again.returncode, copies, left) == (0, wanted, {name: name for name in ["rewritten", "updated", "input"]}), f"code {again.returncode}, copies {copies}, files {left}"


def test(folder):
    program = compile_cases(folder, f'-DAPPENDS="{COMMAND}"')
    results = [restarted(folder, program, is_copied) for is_copied in (False, True)]
    return all(holds for holds, _ in results), "; ".join(text for _, text in results)


main(test)
