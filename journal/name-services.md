# Name services are asked by another process

## The problem

libc loads a module for each source in `nsswitch.conf`, and a module keeps what it likes. sssd's keeps a socket, and a cache that is open and mapped.
The socket barred every checkpoint. The cache made each one useless, since a restore demands the same file ([I220](bugs/i220-name-services.md)).
No answer was recorded either, so a replay on a machine with another `/etc/hosts` differed, and a restored rank's own name led nowhere.

## The rule

A rank never runs a module. Its lookups go to `holdfast-names`, which makes one and ends, and each answer is recorded.

- libc's reentrant functions are *redirected*, not interposed. All others call them, so `getlogin`, `glob`, `getnameinfo` and Python need no code.
- A structure is described as a row of words, so one reader and one writer serve eleven databases.
- A record's key is the question and how often it has been asked. So any thread may ask, and in any order.
- Answers about the rank's own host are kept for good. One that is first asked for on another machine is made up from the known address, or from that machine's.
- A descendant of a wrapper that may yet become the rank asks in the same way, unrecorded, since its sockets would be in the rank's checkpoints.
- A library may read such a cache without libc's help. So an image also holds each open input in the folders that belong to a machine.

## Options

None of the rejected ones was built.

| Who asks | Why not |
| --- | --- |
| The rank, which then closes what is new | Another thread may open files meanwhile, and the module would go on using the closed numbers. |
| A fork of the rank | It copies a large rank's page tables, may meet another thread's locks, and runs the program's fork handlers. |
| The launcher | It may not know the rank's host name, and would answer outside the sandbox. |
| The agent | It lacks the job's environment, and would need a sandbox for each lookup. |
| **A grandchild that executes a small program** | Chosen. The child between shares the rank's memory and ends without a signal, so the program sees no child and no descriptor. |

## Cost

Measured on four busy cores, in three alternating runs: `getpwuid` of an unknown id took 11.6 to 12.6 ms, against 2.5 to 3.0 ms before.
A repeated lookup took 4.4 to 5.6 µs, against 13.7 to 15.3 µs.
An answer serves for a second, since Python's `tarfile` asks for the owner of every file. Each call is still recorded.
The thread takes no signal during a lookup, so a name server that does not answer delays handlers and checkpoints until the lookup gives up.

## Wrong guess

That only a failed lookup needs a substitute. A rank that got its new machine's address then looked that up, and found the new machine's name.

## Attacked

| Tried | Found |
| --- | --- |
| A module whose cache is in `/var/cache`, once installed files there were compared | The supervisor took the reads of `holdfast-names` for a child's, so every other machine was passed over. They are no longer noted. |
| A thread whose name server does not answer | Each attempt at a checkpoint stopped the rank for 10 s, and the next came a second later: 17.5 s of a run of 25 s. An attempt is now given up at once if a lookup has taken 200 ms. |
| Valgrind and ThreadSanitizer | Lookups were unrecorded, so a replay elsewhere got other answers. ThreadSanitizer only needed `clone` under its other name. Valgrind lets no child share memory, so there the caller converses itself; a replay shows that if [Valgrind's own files](bugs/i223-valgrind-bars-replay.md) are out of its way. |
| The host id or the name, first asked for after a restore | A rank could have one machine's name and another's id. The id now fixes the name, and is made of that name's address. |
| mpi4py with OpenBLAS, jemalloc or tcmalloc: `getuser`, `getfqdn`, `expanduser`, `getlogin` and listings of groups, on four threads and in a forked child | The same answers after a restore and a move. |

A rank that asks for neither before a restore learns both from its new machine. It has seen nothing that this contradicts.
