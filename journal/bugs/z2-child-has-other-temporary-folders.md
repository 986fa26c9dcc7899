# Z2: a rank and its child have different temporary folders

- **Found by** independent testing of what users do, on machines that each have their own `/tmp`.
- **How it showed.** A rank made a file by `mkstemp`, had `sort -o` fill it, and read it. It found the file empty, and the job printed 0 for 15150, with code 0 and no fault.
- **Cause.** A rank's temporary names lead to the launcher, and a child's to its machine. A pool on one host has one `/tmp`, so no test could show it.
- **Fix.** The supervisor and the launcher pass copies (`files/src/service/split_folders`, `rank_supervisor/temporary_uses.rs`). Where no copy can help, the job stops and names the file.
- **Tests.** In `tests/bugs/process`: `child-shares-ranks-temporary-files.py` and `childs-copy-outlives-loss.py`. The simulator checks that each child gets its own reply.

## The design

1. The launcher locks one byte of each of its temporary folders. A supervisor that finds that lock has the same folder, and asks nothing.
2. Otherwise each of a child's calls on a temporary name waits for the launcher. The reply has the file, if that is the job's and the machine lacks this version, and the folders above it.
3. When the rank has no child left, the supervisor sends back what they have changed. The launcher logs that as a child's change, writes it in place and syncs it. The rank's record of the episode comes afterwards.
4. The launcher's claims say which machine has which version, and whose changes it lacks. A rank that would read past such changes stops the job. So does a child that misses a file, unless it goes on to write that anew.
5. A machine removes a copy once it hears that the launcher's file is gone. It asks at the rank's exit, and whenever its copies have doubled.

A second run may read a copy whose original is older than the first run. It delivers nothing over a newer one, and stops before it updates such a file.

## Which files pass

Children on different computers have always had different files, and jobs rely on that for scratch files with fixed names. So these stay on their machine:

- a new name directly in a temporary folder, or in a folder that no rank has made or asked for;
- what a child writes anew under the name of another rank's file.

Nor does a child get a file that another rank's children have made, or one that the job has not written. Under `--tmp rank` no two ranks share a name, so all files pass.

| Other ways | Why not |
| --- | --- |
| Stop at each use of a name that the other side has made | `mkstemp` with a child is ordinary use. It also stops jobs whose rank only removes the child's scratch file. |
| Have the rank copy the files | A replay must repeat its requests, so each byte would go in the determinant log. |
| Deliver every file that children leave | Two machines' scratch files would meet at the launcher, and large ones would travel for nothing. |
| Fetch a file when a rank asks for it | The launcher cannot ask a machine, and that may be lost by then. |

## What it costs

Nothing changes where the machine has the launcher's folders, but for three descriptors of the launcher's. Elsewhere each call on a temporary name waits for the launcher once or twice, also while the job has none. That was not measured.
The answer to a child's request now carries bytes, which changes a frame.

The job stops, and names the file, if it has over 16 MiB or is a link; if a rank reads it while one of its children still lives; or if it has a new name of the kinds above.
A rank that only asks whether its child has left such a file, and can do without it, stops too.

## V220: what is still open

Nothing hears of a command's or a script's reads. So one that reads a file which a child has left on its machine finds the launcher's, or none. `command-misses-childs-temporary-file.py` is expected to fail.
A name that leads into a temporary folder through a link is not followed either. To close the first, the commands' filter would have to pick reads while the claims have such a name.
