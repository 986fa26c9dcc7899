#!/usr/bin/env python3
# Bug B3.
"""Each constant of the other interfaces' own headers must be in the layer's table with its value, or need no conversion."""
import re
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import HERE, MPICH_5, OPEN_MPI, STANDARD_ABI, bug, holds, main

TABLE = Path(HERE, "../../../crates/abi/constants.txt").read_text()
CONVERTED_IN_CODE = r"IN_PLACE|BUFFER_AUTOMATIC|STATUS(ES)?_IGNORE|UNWEIGHTED|WEIGHTS_EMPTY|\w+_FN"
# Limits, the layout of a status, and what only the calls that are declined would take.
NEVER_PASSED = r"MAX_\w+|BSEND_OVERHEAD|\w*VERSION|ERR_LASTCODE|F_\w+|F08_\w+|T_\w+|ABI|\w+_KEY_MAX|OMPI_WAS_\w+|FT|ERR_PROC_FAILED\w*|ERR_REVOKED"


def constants(compiler):
    """A number for each name, or the symbol whose address it is. Strings are left out."""
    source = Path("constants.c")
    source.write_text("#include <mpi.h>\n")
    header = subprocess.check_output([compiler, "-E", "-dD", source], text=True)
    enumerated = re.findall(r"\bO?MPI_[A-Z0-9_]+\b", "".join(re.findall(r"\benum\b[^{;]*\{([^}]*)\}", header)))
    names = sorted({*enumerated, *re.findall(r"#define (MPI_[A-Z0-9_]+) \S", header)})
    while True:
        source.write_text("#include <mpi.h>\n#line 1\n" + "".join(f"void *of_{name} = (void *)(long)({name});\n" for name in names))
        command = [compiler, "-w", "-S", "-ftrack-macro-expansion=0", source, "-o", "-"]
        done = subprocess.run(command, text=True, capture_output=True, check=False)
        failed = {names[int(line) - 1] for line in re.findall(r"constants.c:(\d+):\d+: error", done.stderr)}
        if not failed:
            break
        names = [name for name in names if name not in failed]
    found = re.findall(r"of_(?:MPI_)?(\w+):\s+\.(quad|zero)\s+(\S+)", done.stdout)
    assert len(found) > 250, done.stderr
    return {name: parse(value) if kind == "quad" else 0 for name, kind, value in found if not value.startswith(".L")}


def parse(word):
    return int(word, 0) % 2**32 if re.match(r"-?\d", word) else word


def test():
    rows = {row[0]: [*map(parse, row[1:])] for row in map(str.split, TABLE.splitlines()) if len(row) > 3 and row[0] != "#"}
    library, wrong = constants(MPICH_5), []
    for column, compiler in enumerate([MPICH_5, STANDARD_ABI, OPEN_MPI]):
        for name, value in constants(compiler).items():
            if name in rows:
                is_right = rows[name][column] == value
            else:
                is_alias = any(row[column] == value and (isinstance(value, str) or row[0] == library.get(name)) for row in rows.values())
                is_right = library.get(name) == value or is_alias or re.fullmatch(f"{CONVERTED_IN_CODE}|{NEVER_PASSED}", name)
            wrong += [] if is_right else [f"{name} is {value} in column {column + 1}, and {library.get(name)} in MPICH"]
    bug("; ".join(wrong)) if wrong else holds("every constant is accounted for")


main(test)
