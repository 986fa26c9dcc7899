# The launcher and the command

## A job outlives its launcher

[A later note](takeover.md) moves these records to the job's directory, syncs them, and resolves renames.

Ranks trim their output once the launcher says that it is published, and the launcher alone has the job's files open and
the replies that a replay will ask for again. So a second launcher needs the first one's state, and the first may die at
any instruction.

| Option | Why not, or why |
| --- | --- |
| Keep the state in the pool, as one more rank with holders | It would outlive the launcher's computer, but the files that it describes would not. Every file call would wait for two machines. |
| Record offsets after each write to stdout | A kill between the two doubles a batch, and a write to a full pipe can stop anywhere for any time. |
| **A spool and a diary on the launcher's disk** | Chosen. It also gives `logs`, `--detach` and `report` for nothing. It costs a second copy of stdout and of each input that is read. |

Output is *published* when it is in the spool, whose length for each rank is the offset to ask for; nothing else has to
agree with it. *Shown* is a separate cursor. For a file, the cursor notes where the write begins, and the successor reads
the file to see how far it got. A pipe cannot be asked. The first version wrote `PIPE_BUF` at a time and recorded
afterwards, so a kill in between doubled up to 4 KiB in silence.

| Making a write and its record one step | Why not, or why |
| --- | --- |
| `splice`, with its offset in the mapped cursor | One system call, but each line takes one of a pipe's 16 slots. A reader that waits for the exit before it reads would hang after 16 lines. Not built. |
| **A child that shares memory and descriptors does both** (`cli/src/spool/shelter.rs`) | Chosen. A kill of the launcher or its group misses it, and it holds the folder's lock until it is done. It writes only while there is room, so it does not linger. It costs a `clone` for each batch. |

A kill of the whole cgroup takes the child too. So each write is announced in the cursor first, and `attach` names the
bytes of one that was never confirmed.

The diary is written before any reply leaves, and the successor repeats the requests after its last entry. Most can be
repeated. An append cannot, so the file's size is noted first and the successor cuts it back. For a rename or a command
there is no such trick, and `attach` refuses rather than guess. Neither file is synced: that would be worth nothing
unless the job's own files were synced with them. A test kills twelve launchers of one job in a row.

## Whole lines

Rank 0's unfinished line is printed after 200 ms, since it may be a prompt. The first version stopped there, and a test
with a slow reader broke lines in two ways: the stream's window closed in the middle of a line, which looked like a
prompt, and on a loaded host the end of an ordinary line came late. Now the delay runs only while rank 0 has nothing
waiting for the reader, and other ranks wait up to 5 s for a line that has been begun.

A rank's exit record cannot say where its stderr ends, because a replay may print more or less there. Its last bytes
travel ahead of the record unless the window holds them back, so after a megabyte of stderr the launcher also waits for a
second of silence. That is a guess about time, but only stderr rests on it.

## A local pool

Its agents are real processes, so that `run`, `chaos` and `check` exercise what a cluster does. They die with the launcher
by the parent-death signal. A shell that blocks on a pipe, which the launcher and the agents hold open, deletes their
folder, so that happens after SIGKILL too.

`holdfast run -n 8` of an empty program first took 0.47 to 0.70 s. `strace` showed 0.4 s with nothing happening: each
agent proposed its own joining before it had reached the store, and then waited out the interval between proposals.
With that fixed the median of 11 runs was 0.18 s (0.10 to 0.37), on a host with a load of 200 on 32 cores.

## Staging

The ledger takes entries of about a megabyte, and a launcher listens on no port and may be gone when a latecomer joins.
So the launcher gives the files to the seats, and every machine fetches them from a random peer as soon as it hears of the
job. They lie in each agent's own folder, at different paths, and the restorer is told where to look. Inputs need no
staging, since they are read through the launcher.

A script runs at the launcher and names its program by the launcher's path, so the rank looks for a staged file of that
name first. Nothing can tell beforehand which program a script will start or what `dlopen` will load, so the user names
them with `--stage-also`.

## Cuts without privileges

`chaos` could not cut the network, since a local pool's agents share the loopback device and one store.

| Option | Why not, or why |
| --- | --- |
| Namespaces and `nft`, as in the tests | Needs user namespaces and two programs that `dist/` does not ship, and gives no delay. |
| A switch in the agent that drops frames | Test code in the data path, and etcd would not be cut. |
| **A relay before each machine's three ports** | Chosen. The agent is unchanged: it listens on one loopback address and advertises another. |

The relay learns who is calling from `/proc/net/tcp` and the agents' descriptors, and only once a line is damaged. Such a
pool runs etcd: a seat that was cut off but still reached the embedded store could have had all the others given up,
which no real cut allows. A relay cuts a stream, not packets, so after a one-way cut the other direction goes on for ever,
where TCP would stall for want of acknowledgements. It cannot lose single packets either. The system tests do both.

## Beside a site's own programs

`make site-check` needs root and daemons that `make test` should not install on anybody's machine.

- **Slurm.** The first run failed. Agents that listened on `0.0.0.0` gave the pool their host's name, which the other
  machines could not resolve, so they joined and were lost over and over. They now give their address towards `--join`.
- **The report** is laid out by Chromium, and a script in the page counts overlapping labels. I looked at a real run with
  40 losses, and at made-up events of 16,000 ranks and 3,699 losses in 72 hours, which fit in 2,000 pixels.

## The version

The protocol's version was a constant that stayed 1 through every change of the packets. It is now a checksum of the
sources of `protocol`, `wire` and `net`. That also refuses builds that differ by a comment, which costs only a reinstall.
