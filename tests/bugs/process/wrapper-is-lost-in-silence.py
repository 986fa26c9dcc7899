#!/usr/bin/env python3
# Bug R41.
"""Where a wrapper's work is lost, or would be done twice, the code must be 1 and the cause named."""
import sys

sys.dont_write_bytecode = True
from harness import main
from wrapping import OUTPUT, run_all, wrapper

AFTER = "sp.run(P); open('summary', 'w').close()"
STOPS = {"code": 1, "stdout": None}
INIT = "import ctypes; ctypes.CDLL('libmpich.so.12').MPI_Init(None, None)"
MAP = "import mmap; mapped = mmap.mmap((file := open('diary', 'r+b')).fileno(), 0); "
# The wrapper acts while the program holds in a folder of its own, and only then asks for the fault.
MEANWHILE = """os.mkdir('sub'); os.symlink('../hold', 'sub/hold')
task = f'/proc/self/task/{os.getpid()}'  # A replay has the first run's id.
child = sp.Popen(P, stdout=sp.PIPE, cwd='sub'); child.stdout.readline(); %s; open('holding', 'w').close(); child.communicate()"""
TWICE = {**STOPS, "stderr": "may change a file twice", "diary": "cwx"}
main(lambda folder: run_all(folder, {
    "lost": (wrapper(AFTER), {"code": 1, "stderr": "was lost when the rank was restored"}, "restore"),
    "expendable": (["--env", "HOLDFAST_SCRIPTS=machine", *wrapper(AFTER)], {}, "restore"),
    "hidden": (wrapper("sp.run([sys.executable, 'hidden.py'])"), {"stdout": "", "log": OUTPUT}, None),
    "hidden-lost": (wrapper("sp.run([sys.executable, 'hidden.py'])"), {**STOPS, "stderr": "was lost", "log": OUTPUT}, "restore"),
    "appends": (wrapper("with open('log', 'ab', 0) as log: log.writelines(sp.Popen(P, stdout=sp.PIPE).stdout)"),
                {**STOPS, "stderr": "may change a file twice"}, "replay"),
    "counts": (wrapper(MEANWHILE % "was = open('diary').read(); open('diary', 'w').write(was + 'x')"), TWICE, "replay"),
    "measures": (wrapper(MEANWHILE % "size = os.path.getsize('diary'); open('diary', 'w').write('cwxx'[:size + 1])"), TWICE, "replay"),
    "lags": (wrapper(MEANWHILE % "os.path.exists(task) or child.stdout.read(); open('diary', 'a').write('x')"),
             TWICE, "replay"),
    "tee": (wrapper("os.system(P + ' | tee -a log')"), {**STOPS, "stderr": "a second time"}, "replay"),
    "group": (wrapper("os.system('{ %s; echo end; } > log' % P)"), {"stdout": "", "log": OUTPUT + "end\n"}, None),
    "group-lost": (wrapper("os.system('{ %s; echo end; } > log' % P)"), {**STOPS, "stderr": "is lost", "log": OUTPUT}, "replay"),
    "mapped": (wrapper(f"sys.exit(sp.call([sys.executable, '-c', {MAP + INIT!r}]))"), {**STOPS, "stderr": "it is mapped"}, None),
    "forked": (wrapper(f"if os.fork(): sys.exit(os.wait()[1] >> 8)\n{INIT}"), {**STOPS, "stderr": "in a forked child"}, None),
    "none": (wrapper(""), {**STOPS, "stderr": "without calling MPI_Init"}, None),
}))
