#!/usr/bin/python3
"""link-bindings.py LIB: makes the small libraries that have other MPIs' sonames, in an installation's folder of libraries.

They are mostly jumps, from each name that a Fortran compiler may use to the one function that does the work.
"""

import re
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

CRATES = Path(__file__).resolve().parent.parent / "crates"
UNSUPPORTED, CONSTANTS = CRATES / "mpi/src/calls/unsupported.rs", CRATES / "abi/constants.txt"
NEWER_CALLS = CRATES / "abi/mpich-fortran.c"
BUFFER_CALLS = Path(__file__).resolve().with_name("f08-buffer-calls.py")
# MPICH's own bindings, under another name, so that ours come before them.
STOCK = "libmpichfort_stock.so.12"
LIB = Path(sys.argv[1]).resolve()
# These have a second name for a `TYPE(C_PTR)`.
WINDOWS_WITH_POINTERS = ["mpi_win_allocate", "mpi_win_allocate_shared", "mpi_win_shared_query"]
HANDLES = ["comm", "datatype", "errhandler", "file", "group", "info", "message", "op", "request", "session", "win"]


def defined(library: str) -> list[str]:
    return subprocess.check_output(["nm", "--dynamic", "--defined-only", "--format=just-symbols", LIB / library], text=True).split()


def function(names: Iterable[str], code: str) -> str:
    return ".text\n" + "".join(f".globl {name}; .type {name}, @function; {name}:\n" for name in names) + code


def jump(names: Iterable[str], target: str) -> str:
    return function(names, f"jmp {target}@PLT")


def constant(names: Iterable[str], value: str) -> str:
    labels = "".join(f".globl {name}; .type {name}, @object; .size {name}, 4; {name}:\n" for name in names)
    return f".data\n.balign 4\n{labels}.long {value}"


def spellings(call: str) -> list[str]:
    """Of a call such as `mpi_send`, in `mpif.h` and `use mpi`."""
    return [spelling for name in (call, f"p{call}") for spelling in (name, f"{name}_", f"{name}__", name.upper())]


def in_open_mpi(call: str) -> list[str]:
    return [*spellings(call), f"{call}_f08_", f"p{call}_f08_"]


def in_mpich_f08(call: str) -> list[str]:
    return [f"{name}_{form}_" for name in (call, "p" + call.replace("_", "r_", 1)) for form in ("f08", "f08ts")]


def refusal(names: Iterable[str], call: str) -> str:
    """The C call says what is lacking. It returns if the program wants errors back, but where `ierror` lies is not known."""
    return function(names, f"push %rax; call {call}@PLT; mov $1, %edi; call exit@PLT")


def unsupported() -> list[str]:
    return re.findall(r"\bMPIX?_\w+", UNSUPPORTED.read_text().rsplit("unsupported! {", 1)[1])


def module(name: str, handles: Iterable[str], more: str = "") -> str:
    """The compiler makes tables for each type, which programs that use it polymorphically refer to."""
    types = "".join(f"type mpi_{handle}; integer mpi_val; end type\n" for handle in handles)
    return f"module {name}\nuse iso_c_binding\n{types}{more}\nend module\n"


def comparisons(equal: Iterable[str], unequal: Iterable[str]) -> Iterator[str]:
    for names, test in ((equal, "sete"), (unequal, "setne")):
        yield function(names, f"xor %eax, %eax; mov (%rdi), %ecx; cmp (%rsi), %ecx; {test} %al; ret")


def size_of(names: Iterable[str], size: int) -> str:
    return function(names, f"movl ${size}, (%rsi); test %rdx, %rdx; jz 1f; movl $0, (%rdx); 1: ret")


def own_calls() -> Iterator[str]:
    source = subprocess.check_output(["gcc", "-E", f"-I{LIB.parent}/include", NEWER_CALLS], text=True)
    for call in re.findall(r"\bvoid (\w+)_f\(", source):
        yield jump(spellings(f"mpi_{call}") + in_mpich_f08(f"mpi_{call}"), f"{call}_f")


def newer_mpich() -> Iterator[str]:
    yield from own_calls()
    older = defined(STOCK)
    for name in older:
        if large := re.fullmatch(r"(\w+)_f08_large_", name):
            yield jump([f"{large[1]}_c_f08_"], name)
    for call in WINDOWS_WITH_POINTERS:
        yield jump(spellings(f"{call}_cptr"), f"p{call}_")
    for call in unsupported():
        if call.lower() not in older:
            yield refusal(spellings(call.lower()) + in_mpich_f08(call.lower()), call)
    for kind, size in {"ch1": 1, "cx8": 8, "cx16": 16, "i4": 4, "l4": 4, "r4": 4, "r8": 8}.items():
        yield size_of((f"__mpi_sizeofs_MOD_mpi_sizeof_{kind}{shape}" for shape in ("", "v")), size)
    for call in ("status_f082f", "status_f2f08"):
        yield jump([f"__mpi_f08_types_MOD_pmpi_{call}"], f"__mpi_f08_types_MOD_mpi_{call}")
    yield from comparisons(["__mpi_constants_MOD_sessioneq"], ["__mpi_constants_MOD_sessionneq"])
    values = {
        "errors_abort": "0x54000003", "session_null": "0x38000000", "complex4": "0x4c00042e", "real2": "0x4c000226",
        "logical1": "0x4c000147", "logical2": "0x4c000248", "logical4": "0x4c000449", "logical8": "0x4c00084a", "logical16": "0x4c00104b",
    }
    yield from (constant([f"__mpi_f08_compile_constants_MOD_mpi_{name}"], value) for name, value in values.items())
    yield constant(["__mpi_f08_link_constants_MOD_mpi_buffer_automatic"], "0")


def open_mpi() -> Iterator[str]:
    for name in defined("libmpi.so.40"):
        if call := re.fullmatch(r"o(mpi_\w+)_f", name):
            names = in_open_mpi(call[1]) + [f"__mpi_f08_callbacks_MOD_{call[1]}"] * call[1].endswith("_fn")
            yield jump((it for it in names if not it.endswith("buffer_detach_f08_")), name)
    yield from (jump(spellings(f"{name}_cptr"), f"o{name}_f") for name in ["mpi_alloc_mem", *WINDOWS_WITH_POINTERS])
    yield jump(["mpi_buffer_detach_f08_", "pmpi_buffer_detach_f08_"], "ompi_buffer_detach_f08")
    yield from (refusal(in_open_mpi(call.lower()), call) for call in unsupported() if call.startswith("MPIX_"))
    sizes = {"character": 1, "logical": 4} | {f"int{bits}": bits // 8 for bits in (8, 16, 32, 64)}
    sizes |= {f"{kind}{bits}": parts * bits // 8 for kind, parts in (("real", 1), ("complex", 2)) for bits in (32, 64, 128)}
    for kind, size in sizes.items():
        shapes = ["scalar", *(f"r{rank}" for rank in range(1, 16))]
        yield size_of((f"{prefix}_sizeof_{kind}_{shape}_" for prefix in ("mpi", "pmpi") for shape in shapes), size)
    # Version 5 has moved the types to a module of their own.
    operators = [f"__{name}_MOD_ompi_{handle}_op" for name in ("mpi_f08_types", "mpi_types") for handle in HANDLES]
    yield from comparisons((f"{it}_eq" for it in operators), (f"{it}_ne" for it in operators))
    values = {name.lower(): value for name, value in re.findall(r"^(\w+) .* ompi_\w+ +(\d+)$", CONSTANTS.read_text(), re.MULTILINE)}
    values |= {"c_complex": values["c_float_complex"], "cxx_complex": values["cxx_float_complex"], "long_long_int": values["long_long"]}
    for name, value in values.items():
        yield constant([f"__mpi_f08_types_MOD_mpi_{name}", f"ompi_f08_mpi_{name.removesuffix('_t')}"], value)


def link(soname: str, needed: list[str], assembly: Iterable[str] = (), fortran: str = "", more: Iterable[str] = ()) -> None:
    with tempfile.TemporaryDirectory(dir=LIB.parent) as work:
        Path(work, "names.s").write_text("\n".join(assembly) + "\n")
        Path(work, "types.f90").write_text(fortran)
        options = ["-O2", "-fPIC", "-shared", "-nostartfiles", "-s", "-Wa,--noexecstack", f"-Wl,-soname,{soname},-rpath,$ORIGIN"]
        libraries = [f"-L{LIB}", "-Wl,--no-as-needed", *(f"-l:{name}" for name in needed), "-Wl,--as-needed"]
        subprocess.run(["gcc", *options, "names.s", "types.f90", *more, "-o", soname, *libraries], cwd=work, check=True)
        # A running program must keep the file that it has mapped.
        Path(work, soname).replace(LIB / soname)


def main() -> None:
    last = LIB / "libmpi_usempif08.so.40"
    sources = [Path(__file__), UNSUPPORTED, CONSTANTS, NEWER_CALLS, NEWER_CALLS.with_suffix(".h"), BUFFER_CALLS]
    sources += [LIB / "libmpi.so.40", LIB / STOCK]
    if last.exists() and all(source.stat().st_ctime < last.stat().st_mtime for source in sources):
        return
    # It must not need the library, or every process would seem to be linked against MPI.
    call = ".weak holdfast_before_constructors; 1: mov holdfast_before_constructors@GOTPCREL(%rip), %rax; test %rax, %rax"
    first = [call, "jz 2f; jmp *%rax; 2: ret", '.section .init_array, "aw"', ".quad 1b"]
    link("libholdfast_first.so", [], first, more=["-Wl,-z,initfirst"])
    newer = [str(NEWER_CALLS), f"-I{LIB.parent}/include"]
    # An RPATH may lead to MPICH 5's own bindings. They never run, but must be relocated before the process can start again.
    private = constant(["MPIR_fortran_false", "MPIR_fortran_true"], "0")
    link("libmpi.so.12", ["libmpich.so.12"], [private, *(it for it in own_calls() if "_cptr" in it)], more=newer)
    link("libmpicxx.so.12", ["libmpichcxx.so.12", "libmpich.so.12"])
    with tempfile.NamedTemporaryFile(suffix=".c") as calls:
        subprocess.run([BUFFER_CALLS, LIB.parent / "include"], stdout=calls, check=True)
        link("libmpichfort.so.12", [STOCK, "libmpich.so.12"], more=[calls.name, f"-I{NEWER_CALLS.parent}", f"-I{LIB.parent}/include"])
    link("libmpifort.so.12", ["libmpichfort.so.12", STOCK, "libmpich.so.12"], newer_mpich(), module("mpi_constants", ["session"]), newer)
    link("libmpi_cxx.so.40", ["libmpi.so.40"])
    status = "type mpi_status; integer(8) words(3); end type"
    types = module("mpi_f08_types", HANDLES, status) + module("mpi_types", HANDLES, status)
    link("libmpi_mpifh.so.40", ["libmpi.so.40"], open_mpi(), types)
    for name in ("libmpi_usempi_ignore_tkr.so.40", last.name):
        link(name, ["libmpi_mpifh.so.40"])


main()
