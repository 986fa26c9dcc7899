#!/usr/bin/env python3
# Bug M46.
"""What ordinary Python does in the job's directory before it joins must work, and must replay from the start."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
START = "import glob, logging, os, pathlib, shutil, tempfile, time\nrank = os.environ['PMI_RANK']\n"
MODEL = f"exec(open('{HERE}/reads_before_joining.py').read())\n"
CASES = {"names": """
assert not os.path.exists(f'stop.{os.getpid()}') and not os.path.exists('inputs/dump.001')
time.sleep(0.3 * int(rank))
run = f'runs/{int(time.time() / 0.9)}'
if not os.path.exists(run): os.makedirs(run, exist_ok=True)
pathlib.Path(run, 'plots').mkdir(parents=True, exist_ok=True)
logging.basicConfig(filename=os.path.realpath(f'log.{os.getpid()}'))
with tempfile.TemporaryDirectory(dir='.') as folder: open(folder + '/x', 'w').close()
assert glob.glob('restart*') == ['restart']
""", "modules": """
import package
open('restart').close()
made = 'made' + rank
if not os.path.exists(made + '.py'): pathlib.Path(made + '.py').write_text('')
__import__(made)
""", "removal": """
for folder in 'work' + rank, 'old' + rank:
    if os.path.exists(folder): shutil.rmtree(folder)
os.mkdir('work' + rank)
assert not os.path.exists(f'work{rank}/result') and not os.listdir('work' + rank)
""", "waiting": """
assert not os.path.exists('ready.2')
if rank == '0': time.sleep(0.5); open('ready.1', 'w').close()
while not os.path.exists('ready.1'): time.sleep(0.02)
"""}
FILES = ["restart", "hold", "package/__init__.py", "inputs/mesh",
         *(f"{folder}{rank}/{name}" for folder in ("work", "old") for rank in (0, 1) for name in ("result", "deep/a.py"))]


def test(folder):
    wrong = []
    for case, text in CASES.items():
        cwd = fresh(folder, case)
        for name, contents in {**dict.fromkeys(FILES, "0"), "model.py": START + text + MODEL}.items():
            (cwd / name).parent.mkdir(parents=True, exist_ok=True)
            (cwd / name).write_text(contents)
        job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", PYTHON, "model.py",
                  env={"PYTHONDONTWRITEBYTECODE": "", "UNSAVED": "1"})
        wait_for("the job to hold", lambda: "holding" in job.stdout or job.process.poll() is not None)
        for name in (later := ["restart.new", "inputs/dump.001", "work1/result", "work1/more"]):
            (cwd / name).write_text("later")
        time.sleep(0.9 * (case == "names"))
        if job.process.poll() is None and is_descendant((old := job.where(1))["pid"]):
            os.kill(old["pid"], signal.SIGKILL)
            wait_for("a replay", lambda: job.process.poll() is not None or job.where(1)["epoch"] > old["epoch"])
        (cwd / "hold").unlink()
        if job.wait() != 0 or not job.stdout.endswith("total 20\n") or not all((cwd / name).exists() for name in later):
            wrong.append(f"{case}: exit code {job.wait(0)}: {job.last_words()}")
    return not wrong, "; ".join(wrong) or "each replayed, and left the job's later files alone"


main(test)
