#!/usr/bin/env python3
# Bug R41.
"""A script's program that is first known by MPI_Init must not change a file twice. No fault is injected."""
import sys

sys.dont_write_bytecode = True
from harness import main
from wrapping import PYTHON, run_all


def script(action, setting=""):
    text = f"import ctypes, os, tempfile; {action}; mpi = ctypes.CDLL('libmpich.so.12'); mpi.MPI_Init(None, None); mpi.MPI_Finalize()"
    return ["sh", "-c", f'printf s > count; {setting} {PYTHON} -c "{text}"']


def importing(words, statement, afterwards=""):
    """main.py appends, and then comes to `statement` by way of a package."""
    files = {"main.py": f"{APPEND}\nfrom model import solver", "model/solver.py": "from . import mesh", "model/mesh.py": statement,
             "mpi4py/__init__.py": "",
             "mpi4py/MPI.py": "import ctypes; mpi = ctypes.CDLL('libmpich.so.12'); mpi.MPI_Init(None, None); mpi.MPI_Finalize()"}
    writes = "".join(f'echo "{text}" > {name}; ' for name, text in files.items())
    return ["sh", "-c", f"mkdir model mpi4py; {writes} {PYTHON} {words}; {afterwards}"]


APPEND = "print(end='p', file=open('count', 'a'), flush=True)"
STOPPED = {"code": 1, "stdout": ""}
REFUSED = {**STOPPED, "stderr": "count twice", "count": "sp"}
if sys.argv[1:] == ["goes-on"]:
    main(lambda folder: run_all(folder, {"random": (script("open(os.urandom(8).hex(), 'w')"), {"stdout": ""}, None)}))
main(lambda folder: run_all(folder, {
    "own": (script(APPEND), REFUSED, None),
    "counter": (script("was = open('count').read(); open('count', 'w').write(was + 'p')"), REFUSED, None),
    "child": (script("os.system('printf p >> count')"), REFUSED, None),
    "child-looks": (script("was = os.popen('cat count').read(); open('count', 'w').write(was + 'p')"), REFUSED, None),
    "link": (script("was = open('link').read(); open('count', 'w').write(was + 'p')", "ln -s count link;"), REFUSED, None),
    "declared": (script(APPEND, "HOLDFAST_ATTACH=load"), {"stdout": "", "count": "sp"}, None),
    "imported": (importing("main.py", "from mpi4py import MPI"), {"stdout": "", "count": "p"}, None),
    "module": (importing("-u -m main", "import os, mpi4py.MPI as MPI"), {"stdout": "", "count": "p"}, None),
    "unused": (importing("main.py", "def unused():\n    from mpi4py import MPI", '"$0"'), {"count": "p"}, None),
    "listed": (script("open('run%d' % sum('run' in it for it in os.listdir()), 'w').write('p')"),
               {"stdout": "", "run0": "p", "run1": False}, None),
    "random": (script("open(os.urandom(8).hex() + '.log', 'w')"), {**STOPPED, "stderr": ".log, which the first run has left"}, None),
    "elected": (script("os.makedirs('../leader', exist_ok=True)"), {**STOPPED, "stderr": "leader, which the first run has left"}, None),
    "temporary": (script("was = open('../sum').read(); open('../sum', 'w').write(was + 'p')", "printf s > ../sum;"),
                  {**STOPPED, "stderr": "sum twice", "../sum": "sp"}, None),
    "private": (script("kept = tempfile.mkdtemp(dir='..'); open(kept + '/log', 'a'); os.system('echo >> ../gone; rm ../gone')"),
                {"stdout": ""}, None),
    "harmless": (script("tempfile.TemporaryFile(); open('count').read()"), {"stdout": "", "count": "s"}, None),
}))
