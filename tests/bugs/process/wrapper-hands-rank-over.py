#!/usr/bin/env python3
# Bug R41.
"""However a wrapper starts the program and waits for it, all output must be there once after a replay."""
import sys

sys.dont_write_bytecode = True
from harness import main
from wrapping import OUTPUT, run_all, wrapper

FAULT = None if "calm" in sys.argv else "replay"
LOGGED = {"stdout": "", "log": OUTPUT}
# Taking the place must not cost a gigabyte.
LEAN = "import os, resource, sys; assert resource.getrusage(0).ru_maxrss < 1 << 20; os.execv(sys.argv[1], sys.argv[1:])"
WAYS = {
    "call": ("sys.exit(sp.call(P, close_fds=False))", {}),
    "closed": ("sys.exit(sp.call(P))", {}),
    "exec": ("threading.Thread(target=time.sleep, args=[99]).start(); os.execvp('env', ['env', P])", {}),
    "system": ("os.system(f'echo before; {P}; echo after')", {"stdout": f"before\n{OUTPUT}after\n"}),
    "spin": ("child = sp.Popen(P)\nwhile child.poll() is None: pass", {}),
    "timed": ("sp.run(P, timeout=99)", {}),
    "file": ("child = sp.Popen(P)\nwhile not os.path.exists('holding'): time.sleep(0.01)\nchild.wait()", {}),
    "signal": (("signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())\n"
               "child = sp.Popen(P); signal.sigwait([signal.SIGCHLD]); child.wait()"), {}),
    "thread": ("(thread := threading.Thread(target=sp.Popen(P).wait)).start(); thread.join()", {}),
    "busy": (("def look():\n    while True: os.listdir('.'); time.sleep(0.001)\n"
              "threading.Thread(target=look, daemon=True).start(); sp.call(P)"), {}),
    "lean": (f"os.execv(sys.executable, [sys.executable, '-c', {LEAN!r}, P])", {}),
    "capture": ("print(sp.run(P, input='in', capture_output=True, text=True).stdout, end='')", {"stdout": "in" + OUTPUT}),
    "copy": ("with open('log', 'w') as log: log.writelines(sp.Popen(P, stdout=sp.PIPE, text=True).stdout)", LOGGED),
    "redirect": ("with open('log', 'wb', 0) as log: log.write(b'<'); sp.run(P, stdout=log, stderr=sp.STDOUT); log.write(b'>')",
                 {**LOGGED, "log": f"<{OUTPUT}>"}),
    "input": ("sp.run(P, stdin=open('diary'))", {"stdout": "cw" + OUTPUT}),
    "shell": ("os.system(P + ' >> log')", LOGGED),
    "tee": ("os.system(P + ' | tee log')", {"log": OUTPUT}),
    "afterwards": ("sp.run(P); os.system('printf a >> diary')", {"diary": "cwa"}),
}
main(lambda folder: run_all(folder, {name: (wrapper(text), expected, FAULT) for name, (text, expected) in WAYS.items()}))
