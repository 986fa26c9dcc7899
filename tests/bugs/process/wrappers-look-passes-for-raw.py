#!/usr/bin/env -S python3 -B
# Bug R400.
"""A wrapper that replays keeps looking for a file of the program's, also while that takes the rank over. The job must go on.

The file's name is a long detour, so that the wrapper spends most of its time waiting for the supervisor."""
from harness import main
from wrapping import run_all, wrapper

LOOKS = """os.mkdir('d')
def look():
    while not os.path.exists('d/../' * 100 + 'holding'): time.sleep(0.001)
threading.Thread(target=look).start()
sp.call(P)"""
main(lambda folder: run_all(folder, {f"job{number}": (wrapper(LOOKS), {}, "replay") for number in range(8)}))
