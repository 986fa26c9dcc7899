#!/usr/bin/python3
"""lower-glibc.py FILE: makes a program or library that was linked here load with glibc 2.28, or says why it cannot.

Nearly all that is newer in name is older in fact: glibc 2.32 to 2.34 moved functions into libc from libpthread and its
kin, and gave each a second version. Such a symbol loses its version, and so binds to the old one wherever that is.
journal/installing.md has the alternatives.
"""
import os
import re
import struct
import subprocess
import sys

# By the start of a version's name: the newest that RHEL 8 has, and a name no longer than any that every library has.
FLOORS = {"GLIBC": ((2, 28), "GLIBC_2.4"), "GFORTRAN": ((8,), "GFORTRAN_8")}
# Only `use mpi_f08` calls the first, and compilers that can read that module have it. Go calls the second only to look up
# CNAME records, which etcd never does.
OPTIONAL = {"CFI_is_contiguous", "res_search"}
FORMER_HOMES = ["libpthread.so.0", "libdl.so.2"]
SHT_DYNAMIC, SHT_DYNSYM, SHT_VERNEED, SHT_VERSYM = 6, 11, 0x6FFFFFFE, 0x6FFFFFFF
STB_WEAK, UNVERSIONED = 2, 1
DT_DEBUG, DT_INIT_ARRAY, DT_INIT_ARRAYSZ, DT_PREINIT_ARRAY, DT_PREINIT_ARRAYSZ = 21, 25, 27, 32, 33


def is_too_new(version):
    family, _, number = version.partition("_")
    return family in FLOORS and number[0].isdigit() and tuple(map(int, number.split("."))) > FLOORS[family][0]


def old_functions():
    """Those that glibc 2.28 had in one version only, in a library that we load."""
    paths = [subprocess.check_output(["gcc", f"-print-file-name={it}"], text=True).strip() for it in ("libc.so.6", "libm.so.6")]
    listing = subprocess.check_output(["nm", "--dynamic", "--defined-only", *paths], text=True)
    names = [name for name, version in re.findall(r" (\w+)@+(GLIBC_[\d.]+)", listing) if not is_too_new(version)]
    elsewhere = re.compile("aio_|lio_|mq_|shm_|timer_|openpty|forkpty|log(in|out|wtmp)|gai_|getaddrinfo_a")
    return {name for name in names if names.count(name) == 1 and not elsewhere.match(name)}


def elf_hash(name):
    value = 0
    for byte in name.encode():
        value = (value << 4) + byte
        value = (value ^ (value & 0xF0000000) >> 24) & 0x0FFFFFFF
    return value


class Elf:
    def __init__(self, data):
        self.data = data
        table, count = self.get("Q", 0x28), self.get("H", 0x3C)
        headers = [struct.unpack_from("<4xI16xQQI", data, table + 64 * index) for index in range(count)]
        self.sections = {kind: (offset, size) for kind, offset, size, _ in headers}
        self.strings = next(headers[link][1] for kind, _, _, link in headers if kind == SHT_DYNSYM)

    def get(self, form, at):
        return struct.unpack_from("<" + form, self.data, at)[0]

    def set(self, form, at, value):
        struct.pack_into("<" + form, self.data, at, value)

    def string(self, offset):
        return self.data[self.strings + offset : self.data.index(0, self.strings + offset)].decode()

    def entries(self, section, size):
        start, length = self.sections[section]
        return range(start, start + length, size)

    def chain(self, at, link):
        yield at
        while step := self.get("I", at + link):
            at += step
            yield at

    def lower_versions(self):
        """Renames the needed versions that are too new, and returns their numbers."""
        libraries = self.chain(self.sections[SHT_VERNEED][0], 12) if SHT_VERNEED in self.sections else []
        needs = [need for library in libraries for need in self.chain(library + self.get("I", library + 8), 12)]
        named = [(need, self.string(self.get("I", need + 8))) for need in needs]
        too_new = [(need, FLOORS[name.partition("_")[0]][1]) for need, name in named if is_too_new(name)]
        for need, name in too_new:
            self.set(f"{len(name) + 1}s", self.strings + self.get("I", need + 8), name.encode())
            self.set("I", need, elf_hash(name))
        return {self.get("H", need + 6) for need, _ in too_new}

    def drop_versions(self, numbers):
        """Returns the names of the symbols that had these versions, and that must be found."""
        required = set()
        for symbol, version in zip(self.entries(SHT_DYNSYM, 24), self.entries(SHT_VERSYM, 2)):
            if self.get("H", version) in numbers:
                self.set("H", version, UNVERSIONED)
                name, info = self.string(self.get("I", symbol)), self.get("B", symbol + 4)
                if name in OPTIONAL:
                    self.set("B", symbol + 4, STB_WEAK << 4 | info & 15)
                elif info >> 4 != STB_WEAK:
                    required.add(name)
        return required

    def have_loader_run_constructors(self):
        """Before 2.34, libc ran a program's constructors only through start-up code that is no longer linked in."""
        tags = {self.get("q", entry): entry for entry in self.entries(SHT_DYNAMIC, 16)}
        if DT_DEBUG in tags and DT_INIT_ARRAY in tags:
            assert DT_PREINIT_ARRAY not in tags
            self.set("q", tags[DT_INIT_ARRAY], DT_PREINIT_ARRAY)
            self.set("q", tags[DT_INIT_ARRAYSZ], DT_PREINIT_ARRAYSZ)


def main(path):
    with open(path, "r+b") as file:
        elf = Elf(bytearray(file.read()))
        numbers = elf.lower_versions()
        if not numbers:
            return
        required = elf.drop_versions(numbers)
        if missing := required - old_functions():
            sys.exit(f"{path} uses {', '.join(sorted(missing))}, which glibc 2.28 lacks; use rustix, or see crates/glibc")
        elf.have_loader_run_constructors()
        file.seek(0)
        file.write(elf.data)
    if required - {"__libc_start_main"}:
        os.execvp("patchelf", ["patchelf", *(word for home in FORMER_HOMES for word in ("--add-needed", home)), path])


main(sys.argv[1])
