#!/usr/bin/env -S python3 -B
# Bug V220. Expected to fail.
"""A child makes a file directly in its machine's `/var/tmp`, and a command of its rank reads that. It must find the file, or the
job must stop and name it."""
from harness import Job, fresh, main
from split_folders import split_model, split_pool

BODY = r"""strcpy(name, "/var/tmp/for-command"), child("echo 10 > $F"), system("cat /var/tmp/for-command > copy"), found = total("copy");"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, split_model(folder, BODY), pool=split_pool(folder))
    code = job.wait()
    is_named = code == 1 and "has done to /var/tmp/for-command" in job.stderr
    return (code, job.stdout) == (0, "10\n") or is_named, f"the code is {code}, after {job.stdout!r}"


main(test)
