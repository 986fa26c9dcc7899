#!/usr/bin/env python3
# Bug S12.
"""A library that ranks have loaded changes on every machine, a rank is lost, and the library is put back 25 s later.

docs/operating.md says that the job pauses, names the file, and goes on when that is put back. The library lies in
`site-packages` and is loaded by `dlopen`, as the compiled part of a Python package is. With `--control` it is back after 1 s.
"""

import os
import signal
import subprocess
import sys
import time

from loopback import Pool, main, need, wait_for

RANKS, STEPS, AWAY = 3, 600, 1 if "--control" in sys.argv else 25


def test():
    with Pool(RANKS) as pool:
        folder = pool.folder / "site-packages"
        folder.mkdir()
        library = folder / "extension.so"
        for version in (1, 2):
            source = f"int version(void) {{ return {version}; }}"
            command = ["cc", "-shared", "-fPIC", "-Wl,--build-id", "-xc", "-", "-o", folder / f"{version}.so"]
            subprocess.run(command, input=source, text=True, check=True)
        os.link(folder / "1.so", library)
        pool.run("-n", RANKS, "--checkpoint-every", "1s", pool.compile("ring.c"), STEPS, 1, library)
        need("a saved checkpoint of every rank", lambda: pool.saved(RANKS))
        os.rename(folder / "2.so", library)
        os.kill(pool.places()[1]["pid"], signal.SIGKILL)
        need("a pause that names the library", lambda: "extension.so" in (pool.pause() or ""), 20)
        time.sleep(AWAY)
        os.rename(folder / "1.so", library)
        if not wait_for(lambda: pool.launcher.poll() is not None, 50, 0.1):
            return False, f"50 s after the library was put back the job still says: {pool.pause()}"
        code, lines = pool.launcher.returncode, len(pool.stdout().splitlines())
        return (code, lines) == (0, STEPS // 20), f"the job ended with code {code} after {lines} lines"


main(test)
