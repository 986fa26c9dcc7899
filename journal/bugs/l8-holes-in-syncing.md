# L8: `--sync-files always` had four holes

Each showed as wrong bytes or a lost job, after a real cut and a plain `attach`. The tests are in `tests/bugs/power`.

| Test | Cause | Fix |
| --- | --- | --- |
| `tmpdir-not-synced.py` | The file system of `TMPDIR` was left out, as were mounts below a writable folder. | Each changed file and folder gets an `fsync`, wherever it lies. |
| `fuse-not-synced.py` | `syncfs` does not reach a FUSE server. | The same. |
| `restarted-job-lost-by-power-cut.py` | The note of lines that a restarted job need not print was not synced. | It is, before the rank hears. If that fails, the launcher leaves. |
| `stdout-file-gets-zeros.py` | A cut kept the size of the user's file and not its last bytes. | `attach` writes them over the zeros, if that file is its own stdout. |

**Cost.** See [L1](l1-launcher-power-cut.md).

**A sibling.** Nobody knows which files a command or script has written. So after each, every writable file system gets a `syncfs`, and on FUSE the job's folders are
searched for what has changed, which takes long if they are large (`command-files-not-synced.py`).

**Attacked** by reading each request that changes anything: a file that is closed and then linked, removed, renamed, exchanged or moved with its folder before the sync, one made through a symbolic link,
the fence's copy, and a sync that fails. Each reaches the right file and folder. What a rank's child writes is synced by the program's own [`sync`](l71-syncfs-misses-other-files.md), and [at the job's end](l820-childs-files-not-synced.md).
