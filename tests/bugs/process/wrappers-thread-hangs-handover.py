#!/usr/bin/env -S python3 -B
# Bug R401.
"""A wrapper's second thread makes file calls throughout the handover. In the replay it is the one that gets the program's requests,
since the first thread blocks that signal for a while, as it does in the handler. The job must go on."""
from harness import main
from wrapping import run_all, wrapper

LOOKS = """import ctypes
libc = ctypes.CDLL(None)
def look():
    while not os.path.exists('holding'): pass
def mask(how):
    libc.syscall(14, how, ctypes.byref(ctypes.c_uint64(1 << 31)), None, 8)
is_replay = not os.path.exists(f'/proc/self/task/{os.getpid()}')  # A replay has the first run's id.
threading.Thread(target=look).start()
child = sp.Popen(P)
if is_replay:
    # It must read no clock meanwhile, at which it would wait for that signal.
    mask(signal.SIG_BLOCK), libc.poll(None, 0, 3000), mask(signal.SIG_UNBLOCK)
child.wait()"""
main(lambda folder: run_all(folder, {"job": (wrapper(LOOKS), {}, "replay")}))
