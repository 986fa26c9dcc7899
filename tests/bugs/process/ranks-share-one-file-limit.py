#!/usr/bin/env -S python3 -B
# Bug M870.
"""Four ranks with 60 open files each must run under a hard limit of 128 descriptors a process, also after `attach`.
A file must stay the rank's when another program renames it and puts a new one in its place."""
import resource

from harness import Job, Pool, fresh, main
from short_models import model

RANKS, FILES = 4, 60
BEFORE = f"""FILE *files[{FILES}];
void write_all(int rank, const char *word) {{
    for (int at = 0; at < {FILES}; at++) fprintf(files[at], "%s %d %d\\n", word, rank, at), fflush(files[at]);
    barrier();
    if (rank == 0) put(word, "");
}}"""
BODY = f"""char name[40];
    for (int at = 0; at < {FILES}; at++) {{
        sprintf(name, "tile.%d.%d", rank, at);
        if (!(files[at] = fopen(name, at % 2 ? "w" : "a"))) perror(name), MPI_Abort(MPI_COMM_WORLD, 3);
    }}
    write_all(rank, "first"), await("attached"), write_all(rank, "second"), await("renamed"), write_all(rank, "third");
    for (int at = 0; at < {FILES}; at++) if (fclose(files[at])) MPI_Abort(MPI_COMM_WORLD, 4);"""


def test(folder):
    program, pool, cwd = model(folder, BODY, BEFORE), Pool(folder, 1, RANKS), fresh(folder, "run")
    resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
    job = Job(cwd, "-n", RANKS, program, pool=pool)
    job.until("the first lines", lambda: (cwd / "first").exists() or job.process.poll() is not None)
    if job.process.poll() is not None:
        return False, f"code {job.process.returncode}: {job.stderr[:300]}"
    job.attach(pool)
    (cwd / "attached").touch()
    job.until("the second lines", (cwd / "second").exists)
    tiles = {(rank, at): cwd / f"tile.{rank}.{at}" for rank in range(RANKS) for at in range(FILES)}
    for tile in tiles.values():
        tile.rename(f"{tile}.old")
        tile.write_text("another's")
    (cwd / "renamed").touch()
    code = job.wait()
    wrong = [tile.name for (rank, at), tile in tiles.items()
             if (tile.read_text(), (cwd / f"{tile.name}.old").read_text())
             != ("another's", "".join(f"{word} {rank} {at}\n" for word in ("first", "second", "third")))]
    return code == 0 and not wrong, f"code {code}, {len(wrong)} wrong files {wrong[:3]}, {job.last_words()}"


main(test)
