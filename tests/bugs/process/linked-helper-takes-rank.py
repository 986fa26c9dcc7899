#!/usr/bin/env python3
# Bug R41. Expected to fail.
"""A helper that is linked against MPI and never starts it, as ncdump is, must leave the rank to the program. No fault is injected."""
import sys

sys.dont_write_bytecode = True
from harness import build, main
from wrapping import run_all, wrapper


def test(folder):
    (folder / "helper.c").write_text("#include <mpi.h>\nint main(int count, char **words) { return count > 1 && MPI_Init(0, 0); }\n")
    helper = build(folder, folder / "helper.c")
    return run_all(folder, {"wrapper": (wrapper(f"os.system('{helper}'); os.execv(P, [P])"), {}, None),
                            "script": (["sh", "-c", f'{helper}; "$0"'], {}, None)})


main(test)
