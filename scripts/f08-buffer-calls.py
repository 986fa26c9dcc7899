#!/usr/bin/python3
"""f08-buffer-calls.py INCLUDE: prints, in C, each call of `use mpi_f08` that takes a buffer, from the `mpi.h` in that folder.

MPICH's own move the wrong elements of an array section (journal/bugs/b1-f08-sections.md).
"""

import re
import subprocess
import sys
from typing import NamedTuple

# The `void *` parameters that are `TYPE(*), DIMENSION(..)` in Fortran, and whose elements the call cares about.
BUFFER = re.compile(r"(send|recv|in|out|inout)?buf|buffer|(origin|result|compare)_addr|base")


class Parameter(NamedTuple):
    declaration: str
    # What the C call is given.
    argument: str


def parameter(text: str) -> Parameter:
    kind, name = (word for word in re.findall(r"\w+", text) if word != "const")
    it = f"{name}_"
    if kind == "void":
        return Parameter(f"Descriptor *{it}", f"buffer({it}, __builtin_alloca(sizeof(Section)))")
    if kind == "char":
        argument = f"representation({it}, length, (char[MPI_MAX_DATAREP_STRING + 1]){{0}})"
    elif kind == "MPI_Status":
        argument = f"wanted({it})"
    elif kind == "MPI_File":
        argument = f"PMPI_File_f2c(*(MPI_Fint *){it})"
    else:
        argument = it if "*" in text or "[" in text else f"*{it}"
    return Parameter(f"{kind} *{it}", argument)


def names(call: str) -> list[str]:
    """MPICH 4.0 and its successors name the large-count form differently."""
    forms = [f"{call}_f08ts_"] + [f"{call[:-2]}_f08ts_large_"] * call.endswith("_c")
    return [f"{prefix}_{form.lower()}" for prefix in ("mpi", "pmpir") for form in forms]


def definition(call: str, prototype: str) -> str:
    parameters = [parameter(text) for text in prototype.split(",")]
    declared = ", ".join([it.declaration for it in parameters] + ["int *ierror"] + ["size_t length"] * ("char " in prototype))
    body = f"report(ierror, MPI_{call}({', '.join(it.argument for it in parameters)}));"
    aliases = "".join(f'__typeof__({call}) {name} __attribute__((alias("{call}")));\n' for name in names(call))
    return f"static void {call}({declared}) {{ {body} }}\n{aliases}"


def main() -> None:
    header = subprocess.check_output(["gcc", "-E", "-P", f"-I{sys.argv[1]}", f"{sys.argv[1]}/mpi.h"], text=True)
    print('#include "mpich-fortran.h"')
    for call, prototype in dict(re.findall(r"\bint MPI_(?!T_|Free_mem)(\w+)\(([^)]*)\)", header)).items():
        if any(BUFFER.fullmatch(name) for name in re.findall(r"void \* *(\w+)", prototype)):
            print(definition(call, prototype))


main()
