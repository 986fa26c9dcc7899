# M133: a job that has mapped an input stands still without a launcher

**How it shows.** A rank maps a file with `MAP_SHARED` for reading, as `numpy.load(…, mmap_mode="r")` does, and then only passes messages. It stops at the first one after its launcher's end, until `attach`. That breaks P43.

**Cause.** Since the second fix of [M40](m40-mapping-misses-writes.md) it asks the launcher after each message whether the file has changed, unless that is read-only.

**Open.** `tests/bugs/process/mapped-input-needs-launcher.py`. No fix has been tried. That of M40 stays, since it mends a wrong answer.
A writer could instead mark its messages, once the launcher has told it that another rank has the file mapped, and each receiver would pass the mark on. That changes every envelope, and the mark must replay among threads.
