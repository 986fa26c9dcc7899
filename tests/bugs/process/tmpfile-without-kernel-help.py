#!/usr/bin/env python3
# Bug R43.
"""`tmpfile` replays also where the launcher's /tmp has no O_TMPFILE, as on FUSE or NFS."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

if "--inside" in sys.argv:
    main(lambda folder: replayed(folder, compile_cases(folder), "temporary", 1))
if os.geteuid() or not shutil.which("bindfs") or not Path("/dev/fuse").exists():
    print("skipped: this needs root and bindfs")
    sys.exit(77)
if HERE.is_relative_to("/tmp") or HOLDFAST.is_relative_to("/tmp") or subprocess.run(["unshare", "--mount", "true"]).returncode:
    print("skipped: this needs mount namespaces, and covers /tmp, so Holdfast must lie elsewhere")
    sys.exit(77)
with tempfile.TemporaryDirectory(dir="/var/tmp") as under:
    script = f'mount -t tmpfs empty /tmp && bindfs {under} /tmp || exit 77; TMPDIR={under} exec "$0" --inside'
    sys.exit(subprocess.run(["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", script, __file__]).returncode)
