#!/usr/bin/env python3
# Bug C2.
"""Fortran that was built for a newer MPICH or for Open MPI must get right answers, and its own MPI must never start (also C3, C4).

An RPATH leads to stand-ins with those MPIs' sonames, which end the process as they are initialised.
"""
import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import HERE, HOLDFAST, Job, bug, holds, main, run

ENDS = "void _exit(int); __attribute__((constructor)) static void start(void) { _exit(66); }\n"


def stand_in(soname, source, *needed):
    command = ["gcc", "-shared", "-fPIC", f"-Wl,-soname,{soname}", "-o", soname, "-xc", "-", "-xnone", *needed]
    subprocess.run(command, input=ENDS + source, text=True, check=True)


def build(name, option, library, bindings):
    options = ["-c", "-w", "-fPIC", "-fallow-argument-mismatch", "-ffree-line-length-none", option]
    subprocess.run(["gfortran", *options, f"{HERE}/bindings.F90"], check=True)
    symbols = [line.split() for line in subprocess.check_output(["nm", "--portability", "bindings.o"], text=True).splitlines()]
    stand_in(library, "int private_to_this_mpi;")
    calls = [f"int {it[0]}() {{ return private_to_this_mpi; }}" for it in symbols if it[1] == "U" and "mpi" in it[0]]
    common_blocks = [f"char {it[0]}[0x{it[3]}] __attribute__((aligned(16)));" for it in symbols if it[1] == "C"]
    stand_in(bindings, "\n".join(["extern int private_to_this_mpi;", *calls, *common_blocks]), library)
    link = ["gfortran", "bindings.o", bindings, f"-Wl,--disable-new-dtags,-rpath,{os.getcwd()}"]
    subprocess.run([*link, "-o", name], check=True)
    subprocess.run([*link, "-shared", "-o", f"{name}.so"], check=True)
    return os.path.abspath(name)


def in_python(code):
    return ["/usr/bin/python3", "-c", f"from ctypes import CDLL; {code}"]


def test():
    headers = Path(HOLDFAST).parent.parent / "include"
    mpich = build("mpich", f"-I{headers}", "libmpi.so.12", "libmpifort.so.12")
    open_mpi = build("open-mpi", "-DOPEN_MPI", "libmpi.so.40", "libmpi_mpifh.so.40")
    subprocess.run([Path(HOLDFAST).with_name("mpifort"), "-w", "-DF08", f"{HERE}/bindings.F90", "-o", "f08"], check=True)
    commands = [
        [mpich], [open_mpi], ["sh", "-c", f"{open_mpi} && true"], [os.path.abspath("f08")],
        in_python(f"CDLL('{os.getcwd()}/libmpi.so.12'); CDLL('{mpich}.so').check_all()"),
    ]
    for command in commands:
        job, code = run("-n", 2, *command)
        if (code, job.read("stdout")) != (0, "all is right\n"):
            bug(f"{command} ends with {code}, and prints {job.read('stdout')!r}: {job.read('stderr')[-400:]!r}")
    late = f"import os, time; plugin = CDLL('{open_mpi}.so'); print('loaded', flush=True)\nwhile not os.path.exists('go'): time.sleep(0.05)"
    job = Job("-n", 1, *in_python(f"{late}\nplugin.check_all()"))
    job.expect("loaded")
    job.kill(0)
    Path(job.path("go")).touch()
    if (job.finish(60), job.last_line()) != (0, "all is right"):
        bug(f"a plug-in for Open MPI prints {job.read('stdout')!r}: {job.last_error()}")
    holds("each program is served, and its own MPI never starts")


main(test)
