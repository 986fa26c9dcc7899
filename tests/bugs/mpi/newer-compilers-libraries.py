#!/usr/bin/env python3
# Bug C13.
"""A program must get the libstdc++ and libgfortran that it would without Holdfast, whose copy serves only in place of none.

Stand-ins with those sonames have a symbol version that no real one has. The second half runs on a system without libgfortran.
"""
import os
import re
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import HOLDFAST, MPICC, Verdict, bug, holds, main

PROGRAM = """#include <mpi.h>
#include <stdio.h>
int cxx(void), fort(void);
int main(void) { MPI_Init(0, 0); printf("%d\\n", cxx() + fort()); return MPI_Finalize(); }
"""
FORTRAN = "use mpi\ncall MPI_Init(i)\nprint '(i0)', 42\ncall MPI_Finalize(i)\nend\n"
BARE = ["unshare", "--map-root-user", "--mount", "sh", "-ec", """system=/usr/lib/x86_64-linux-gnu
mount -t tmpfs none layers; mkdir layers/upper layers/work
mount -t overlay none -o lowerdir=$system,upperdir=layers/upper,workdir=layers/work $system
rm $system/libgfortran.so.5*; exec "$@" """, "sh"]


def stand_in(name, soname):
    """Like a real newer one, it also has all that Holdfast's bindings need."""
    bindings = Path(HOLDFAST).parent.parent.glob(f"lib/libmpich{name}*.so.12")
    undefined = subprocess.check_output(["nm", "--dynamic", "--undefined-only", *bindings], text=True)
    symbols = dict([(name, "NEWER_99"), *re.findall(r"(\w+)@((?:CXXABI|GLIBCXX|GFORTRAN)\S+)", undefined)])
    nodes = {version: "".join(f"{it};" for it in symbols if symbols[it] == version) for version in symbols.values()}
    Path("versions").write_text("".join(f"{version} {{ {names} }};" for version, names in nodes.items()))
    command = ["gcc", "-shared", "-fPIC", f"-Wl,-soname,{soname},--version-script,versions", "-o", f"newer/{soname}", "-xc", "-"]
    subprocess.run(command, input="".join(f"int {it}(void) {{ return 21; }}" for it in symbols), text=True, check=True)


def build():
    for folder in ("newer", "layers"):
        os.mkdir(folder)
    libraries = {"cxx": "libstdc++.so.6", "fort": "libgfortran.so.5"}
    for name, soname in libraries.items():
        stand_in(name, soname)
    link = [MPICC, "-xc", "-", "-xnone", *(f"newer/{it}" for it in libraries.values())]
    subprocess.run([*link, "-o", "plain"], input=PROGRAM, text=True, check=True)
    subprocess.run([*link, "-Wl,--enable-new-dtags,-rpath,$ORIGIN/newer", "-o", "runpath"], input=PROGRAM, text=True, check=True)
    # As conda builds: only a library's library needs them, beside its MPI's bindings, and finds all by an RPATH.
    shared = ["-shared", "-fPIC", "-Wl,--no-as-needed,--disable-new-dtags,-rpath,$ORIGIN", "-xc", "-", "-xnone"]
    bindings = ["libmpicxx.so.12", "libmpifort.so.12"]
    deep = [("libinner.so", PROGRAM, [*bindings, *libraries.values()]), ("libouter.so", "", ["libinner.so"])]
    for soname, source, needed in [*((it, "", []) for it in bindings), *deep]:
        command = [MPICC, *shared, *(f"newer/{it}" for it in needed), f"-Wl,-soname,{soname}", "-Dmain=inner", "-o", f"newer/{soname}"]
        subprocess.run(command, input=source or "int inner(void) __attribute__((weak)); int outer(void) { return inner(); }",
                       text=True, check=True)
    command = [MPICC, "-xc", "-", "-xnone", "newer/libouter.so", "-Wl,-rpath,$ORIGIN/newer,-rpath-link,newer", "-o", "deep"]
    subprocess.run(command, input="int outer(void); int main(void) { return outer(); }", text=True, check=True)
    Path("usual.f90").write_text(FORTRAN)
    subprocess.run([Path(HOLDFAST).with_name("mpifort"), "usual.f90", "-o", "usual"], check=True)


def test():
    build()
    searching = ["env", f"LD_LIBRARY_PATH={os.getcwd()}/newer"]
    cases = [
        ([], ["./runpath"]), ([], ["./deep"]), (searching, ["./plain"]), ([], ["sh", "-c", "./runpath && true"]),
        (BARE, ["./runpath"]), (BARE + searching, ["sh", "-c", "./plain && true"]),
        (BARE, ["./usual"]), (BARE, ["sh", "-c", "./usual && true"]),
    ]
    for before, command in cases:
        if before[:1] == BARE[:1] and subprocess.run([*BARE, "true"], check=False).returncode:
            raise Verdict(77, "the system's libgfortran cannot be hidden")
        done = subprocess.run([*before, "env", "-u", "HOLDFAST_POOL", HOLDFAST, "run", "-q", "-n", "1", *command],
                              stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=100, check=False)
        if (done.returncode, done.stdout) != (0, "42\n"):
            bug(f"{before[:1] + command} ends with {done.returncode}, and prints {done.stdout!r}: {done.stderr[-400:]!r}")
    holds("each program gets its own libraries, and Holdfast's only in place of none")


main(test)
