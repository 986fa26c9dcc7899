#!/usr/bin/env python3
# Bug M13.
"""A replay from the start must run the script and the modules that Python first found, whatever bytecode is stored."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = f"""import os, shutil, settings, package.part2
shutil.copytree("package", "copy" + os.environ["PMI_RANK"], dirs_exist_ok=True)
exec(open("{HERE}/reads_before_joining.py").read())
if number == 0: print("first", settings.value, package.part2.value)
"""
FILES = {"model.py": PROGRAM, "settings.py": "value = 'first'", "package/__init__.py": "", "package/part2.py": "value = 'first'"}


def test(folder):
    cases = {"script": ["model.py"], "module": ["-m", "model"], "prefix": ["-X", f"pycache_prefix={folder}/cache", "model.py"]}
    for case, words in cases.items():
        ((cwd := fresh(folder, case)) / "package").mkdir()
        for name, text in {"restart": "0", "hold": "", **FILES}.items():
            (cwd / name).write_text(text)
        job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", PYTHON, *words,
                  env={"UNSAVED": "1", "PYTHONDONTWRITEBYTECODE": ""})
        job.until("it holds", lambda: "holding" in job.stdout)
        for name, text in FILES.items():
            (cwd / name).write_text(text.replace("first", "second"))
        subprocess.run([PYTHON, "-m", "compileall", "-q", "settings.py"], cwd=cwd, check=True)
        job.kill_rank(0)
        (cwd / "hold").unlink()
        if (job.wait(), job.stdout) != (0, "holding\ntotal 10\nfirst first first\n"):
            return False, f"{case}: exit code {job.wait(0)} and {job.stdout!r}: {job.last_words()}"
    return True, "it ran what it had first found"


main(test)
