"""Disks that complete no write while the file system below them is frozen."""
import contextlib

from rig import sh


def give_disk(pool, name):
    memory, device = pool.folder / f"below-{name}", pool.folder / f"device-{name}"
    pool.tmpfs(memory, "2g")
    for below, root, size in (memory, device, "2G"), (device, pool.folder / name, "900M"):
        root.mkdir()
        sh("mkfs.ext4", "-q", "-E", "lazy_journal_init=1,assume_storage_prezeroed=1", below / "image", size)
        sh("mount", "-o", "loop", below / "image", root)
        pool.mounts.append(root)


@contextlib.contextmanager
def hung_disk(pool, name):
    sh("fsfreeze", "-f", pool.folder / f"device-{name}")
    try:
        yield
    finally:
        sh("fsfreeze", "-u", pool.folder / f"device-{name}")
