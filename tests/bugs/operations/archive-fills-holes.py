#!/usr/bin/env python3
# Bug Q26. Expected to fail.
# Needs idle cores, since it loads or times its job.
"""With --archive, emptying a sparse file writes its holes to the undo log as data."""
import subprocess

from lab import check, main, until


def scenario(lab):
    program = lab.build("sparse")
    options = "--archive", lab.folder / "archive", "--archive-every", "1s", "--checkpoint-every", "1s"
    job, sizes = lab.start("run", *options, "-n", 2, program, 512), []

    def has_ended():
        sizes.append(int(subprocess.run(["du", "-sm", lab.work], capture_output=True, check=False).stdout.split()[0]))
        return job.process.poll() is not None

    until("the job's end", has_ended)
    job.ends()
    check(max(sizes) <= 100, f"for a file of one block, the job's directory took {max(sizes)} MiB")


main(scenario)
