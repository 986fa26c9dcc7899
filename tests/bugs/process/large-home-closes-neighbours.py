#!/usr/bin/env -S python3 -B
# Bug G30.
"""With over 1,000 entries in the home folder, a script must read a colleague's file under a parent that cannot be listed.
With "later", that parent can be listed, and the colleague's folder appears while the script runs."""
import os
import subprocess
import sys
from pathlib import Path

from harness import HOLDFAST, fresh, main, wait_for


def test(_):
    homes, is_later = fresh(Path("/mnt"), "home"), "later" in sys.argv
    cwd, colleague = fresh(home := fresh(homes, "me"), "job"), fresh(homes, "draft")
    for number in range(1100):
        (home / f"slurm-{number}.out").touch()
    homes.chmod(0o755 if is_later else 0o311)
    (cwd / "job.sh").write_text(f"touch ready; until [ -e {homes}/colleague ]; do sleep 0.1; done; cat {homes}/colleague/deck > got\n"
                                f"exec {HOLDFAST.parent}/ocean --profile small --steps 1\n")
    heed_modes = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    job = subprocess.Popen([*heed_modes, HOLDFAST, "run", "-n", "1", "sh", "job.sh"], cwd=cwd, env={**os.environ, "HOME": str(home)},
                           stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    wait_for("the script", (cwd / "ready").exists)
    colleague = fresh(homes, "new") if is_later else colleague
    (colleague / "deck").write_text("42")
    colleague.rename(homes / "colleague")
    code, got = job.wait(60), (cwd / "got").read_text()
    return (code, got) == (0, "42"), f"code {code}, and the script has read {got!r}"


if "inside" not in sys.argv:
    as_root = ["--map-root-user"] if os.geteuid() else []
    mount = 'mount -t tmpfs -o mode=755 disk /mnt && exec "$0" "$@" inside'
    os.execvp("unshare", ["unshare", "--mount", *as_root, "sh", "-c", mount, *sys.argv])
main(test)
