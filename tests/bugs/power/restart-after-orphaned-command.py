#!/usr/bin/env -S python3 -B
# Bug L40.
"""The launcher is killed amid a command that has more files to change. `restart` must not need --force, nor count twice.
Nor must it if the command has gone on under `attach` before.

Also bug L430: a power cut just after a job's end must not bring its records back."""
import powercut as pc

SOURCE = """#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
int main() {
    MPI_Init(0, 0);
    while (access("begin", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    system("echo $$ > pid; until test -e go; do sleep 0.05; done; sed -i s/1/11/ count; echo done >> log;"
           "until test -e end; do sleep 0.05; done");
    MPI_Finalize();
}
"""


def test(lab):
    (source := lab.folder / "commander.c").write_text(SOURCE)
    program, disk, found = lab.compile(str(source)), lab.disk("jobs", "256M", owner=lab.desk), []
    lab.start_pool(3, disks=False)
    for name in "alone", "attached":
        lab.job, archive, sets = disk.path / name, lab.folder / f"{name}-archive", len(lab.events("archived"))
        lab.job.mkdir(), (lab.job / "count").write_text("1")
        first = lab.run("-n", "1", "--name", name, "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s", program)
        lab.wait_event("archived", count=sets + 1), (lab.job / "begin").touch()
        shell = int(pc.wait_for("the command", lambda: pc.read(lab.job / "pid")))
        first.process.kill(), first.wait(20), (lab.job / "go").touch()
        has_sed = lambda: any(pc.read(f"/proc/{int(it)}/comm") == b"sed\n" for it in pc.read(f"/proc/{shell}/task/{shell}/children").split())
        pc.poll(lambda: has_sed() or pc.read(lab.job / "log"), 2)
        if name == "attached":
            lab.launch("attach"), pc.wait_for("the command to go on", lambda: pc.read(lab.job / "log"))
        lab.ask("cancel", name), (lab.job / "end").touch()
        last = lab.launch("restart", archive)
        code = last.wait(60) and last.last_words()
        lab.cut(lab.desk), lab.boot(lab.desk)
        records = [it.name for it in lab.job.glob(".holdfast-*") if ".removed-" not in it.name]
        found.append((code, pc.read(lab.job / "count"), pc.read(lab.job / "log"), records))
    return found == [(0, b"11", b"done\n", [])] * 2, f"the codes, counts, logs and records: {found}"


pc.main(test)
