#!/usr/bin/env python3
# Bug X42.
"""The stack protector's canary cannot be computed from the time of the launch."""
import sys
sys.dont_write_bytecode = True
from lab import *

# Without a seed, Python hashes bytes as Rust does: by SipHash-1-3 with a key of zeros.
GUESS = "import struct, sys; print(f'canary {hash(struct.pack(\"d\", float(sys.argv[1]))) << 8 & 2**64 - 1:x}')"


def test(lab):
    pool = lab.pool(1, lab.token())
    text = lab.run("run", *pool, "-n", 1, lab.compile("canary.c", lab.job / "canary"))
    need("canary " in text, "the job did not run: " + text[-300:])
    launched = re.search(r'"launched": ?([0-9.]+)', lab.run("jobs", *pool, "--all", "--json"))
    need(launched, "`jobs` does not give the time of the launch")
    guess = subprocess.check_output([sys.executable, "-c", GUESS, launched[1]], env={"PYTHONHASHSEED": "0"}, text=True)
    return ["the canary follows from the time of the launch"] * (guess in text)


main(test, "the canary was not guessed", users=[os.geteuid()])
