"""Builds a program for another glibc than the machine's. A script is skipped if there is none that it needs.

NEW_GLIBC is the folder with `libc.so.6` and the loader, such as `usr/lib/x86_64-linux-gnu` of Debian 13's `libc6`.
OLD_GLIBC is the root of a glibc 2.28, such as `x86_64-conda-linux-gnu/sysroot` of conda-forge's `sysroot_linux-64=2.28`,
and OLD_LIBS is a folder with a `libgcc_s.so.1` that runs on it. They default to what `make build/glibcs/ready` unpacks.
"""
import os
import sys
from pathlib import Path

FETCHED = {"NEW_GLIBC": "new/usr/lib/x86_64-linux-gnu", "OLD_GLIBC": "old/x86_64-conda-linux-gnu/sysroot", "OLD_LIBS": "old/lib"}
for name, place in FETCHED.items():
    if (fetched := Path("build/glibcs", place).resolve()).exists():
        os.environ.setdefault(name, str(fetched))
VERSION = tuple(map(int, os.confstr("CS_GNU_LIBC_VERSION").split()[1].split(".")[:2]))


def skip(variable):
    print(f"SKIPPED: {variable} is not set")
    sys.exit(77)


def before_2_30():
    if not (root := os.environ.get("OLD_GLIBC")):
        return [] if VERSION < (2, 30) else skip("OLD_GLIBC")
    path = f"{root}/lib64:{os.environ.get('OLD_LIBS', root + '/usr/lib64')}"
    return [f"--sysroot={root}", f"-B{root}/usr/lib64", f"-L{root}/lib64", f"-L{root}/usr/lib64",
            f"-Wl,--allow-shlib-undefined,--dynamic-linker={root}/lib64/ld-linux-x86-64.so.2,-rpath,{path},--disable-new-dtags"]


def since_2_41():
    if not (folder := os.environ.get("NEW_GLIBC")):
        return [] if VERSION >= (2, 41) else skip("NEW_GLIBC")
    return [f"-Wl,--dynamic-linker={folder}/ld-linux-x86-64.so.2,-rpath,{folder},--disable-new-dtags"]
