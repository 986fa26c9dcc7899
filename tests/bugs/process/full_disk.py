"""Full disks, in a mount namespace that importing this enters."""
import os
import subprocess
import sys

from harness import cleanups, fresh

if "inside" not in sys.argv:
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True, check=False).returncode:
        sys.exit(77)
    os.execvp("unshare", ["unshare", "--mount", sys.executable, sys.argv[0], "inside"])


def full_disk(folder, name):
    """Removing its file `filler` makes room."""
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", disk := fresh(folder, name)], check=True)
    cleanups.append(lambda: subprocess.run(["umount", "--lazy", disk], check=False))
    (disk / "filler").write_bytes(bytes(1 << 20))
    return disk
