#!/usr/bin/env python3
# Bug V102.
"""What a command prints before it compresses its rank's log must be kept somewhere, and once."""
import gzip
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

BODY = 'freopen("log", "w", stdout), system("echo first"), system("echo result; gzip log");'


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, model(folder, BODY))
    code, kept = job.wait(), gzip.decompress((job.cwd / "log.gz").read_bytes()).decode() + job.stderr
    return (code, kept.count("first\n"), kept.count("result\n")) == (0, 1, 1), f"code {code} and {kept!r}"


main(test)
