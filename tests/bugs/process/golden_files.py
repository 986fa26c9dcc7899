"""What the scripts on upgrades share."""
import hashlib
import subprocess

from harness import HERE

# Of a value in a format that no release has yet (crates/format).
FORMAT_99 = b"\xc8\xc6\0\x63"


def unpack(name, folder, number=1):
    subprocess.run(["tar", "-xJf", HERE.parents[1] / f"golden/format-{number}" / name, "--no-same-owner", "-C", folder], check=True)


def contents(folder):
    return {path.relative_to(folder): hashlib.sha1(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}
