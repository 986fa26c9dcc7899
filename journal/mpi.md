# The MPI library

Timings are from one 32-core Xeon shared with other heavy work (load average 50 to 200), so trust only the ratios.

## One definition a call

MPICH exports about 1,290 MPI functions: plain and profiled, blocking and immediate, `int` and large-count. A
`macro_rules` table would repeat every signature, and a code generator would hide the code from the compiler's tools.
Each call is instead one safe Rust function with typed arguments, and an attribute (`crates/mpi-bindings`) derives up
to eight symbols from it. Argument checks live in the argument types, so no call can forget them.

The large-count forms work although they are MPI-4. Once the symbols exist, mpi4py's wheel calls them by preference.

## Pulling messages lazily

A library that drains every port whenever it is called has state that depends on timing, and would have to record each
arrival. Here a message stays in its port until a wait needs it. A named receive, and every blocking collective, then
reads one port and records nothing. Only wildcards, tests, waits for any, and waits beside a non-blocking collective
make recorded choices. The price is that a wildcard may take a later message from one sender before an earlier one
from another, which the standard allows and MPICH seldom does.

**Wrong guess:** that a synchronous send could be served when the receiver's wait for another port went to sleep. A ring
of `Irecv`, `Ssend`, `Wait` on 4 ranks took 2,056 µs a step on one machine (MPICH: 3.3), since every rank first spun out
its time. A rank that has ever used a synchronous send now watches its other posted ports as it waits: 1.7 µs on one
machine, and 285 instead of 3,103 across four.

**Wrong guess:** that clocks were cheap enough to record every time. MPICH's test `bsendpending` spins on `MPI_Wtime`
for two seconds, which swamped the agents until they were declared lost, over and over. A clock in a tight loop now ticks
every 20 µs, and repeats leave no record (`rank/src/readings.rs`). The test that guards this lost the job without it.

## Cancelling a send

An unmatched send to another rank, cancelled and then tested for a second while its receiver sits in a barrier:

| | Completes | Cancelled | Receiver finds it |
| --- | --- | --- | --- |
| MPICH 4.0.2, `Isend` of 1 byte | yes | no | yes |
| MPICH 4.0.2, `Isend` of 1 MB, `Issend` of either | no | | yes |
| Holdfast, `Isend` of either | yes | no | yes |
| Holdfast, `Issend` | yes | yes | no |

MPI-3.1 asks that either the cancellation or the send succeeds, that a synchronous send succeeds only once it is matched,
and that the wait which follows is local. Only the receiver knows whether it has matched, so one of these must give.

At first the second gave: a cancelled `Issend` counted as sent, at once. That can be a wrong answer, where the third is only
a late one. My reason had been that with lazy pulling the receiver may never read the message's port. It need not: the
recall goes on the `Ack` lane, which carries nothing unasked otherwise and so can always be served, and tokens count up, so
the receiver can tell a message that is still on its way and drop it later (`mpi/src/synchronous.rs`). A program that
cancels no send records no more outcomes than before. The wait needs the receiver to be in some MPI call that waits or tests.
MPICH's `scancel` and `pscancel` went from 12 errors each to 8, which are their eager sends.

## Communicators without agreement

The usual context is a small number found by a reduction over masks, which needs great care when several `MPI_Comm_idup`
overlap. Ours is 64 bits: the world rank that minted it and that rank's serial number. It costs one broadcast and never
runs out. The envelope needs no source, since the port gives it.

## Collectives

Each is an `async fn`, run on the stack by the blocking call and boxed by the non-blocking one. Sends are eager, so a
collective only ever waits for one named message, and the executor is a loop.

Recursive doubling takes log p steps, but every rank sends across the network in most of them: with 16,000 ranks on
1,000 machines, 160,000 messages between machines an allreduce. A binomial tree over aligned blocks of ranks sends about
2,000, in 2 log p steps. We use the tree, and let its top four leaders tell each other directly, which saves three of the
slowest hops. Those figures are arithmetic, not measurements. Small teams and long vectors [go otherwise](collectives.md). All
variants bracket their operands alike, so the threshold between them cannot change a bit; `tests/programs/promised.c`
checks that against the formula.

**Wrong guess:** that one count of collectives could tag both the blocking and the non-blocking ones, as the standard allows.
mpi4py's `testIAgree` calls one of each in a different order on two ranks, which MPICH accepts. Blocking ones now share a tag.

## Small messages

Round trip of 8 bytes between two ranks of one machine, in µs. Each figure is the median of 15 interleaved runs, of each
run's best batch of 500.

| | Ping-pong | Allreduce |
| --- | --- | --- |
| MPICH 4.0.2 (two series) | 0.81, 0.74 | 0.62, 0.56 |
| First version, logging on | 0.98 | 0.67 |
| Now | 0.76, 0.75 | 0.64, 0.65 |

That is level with MPICH, not clearly ahead. Half of the time is two cache misses, one for the tape's end and one for
the bytes. What helped, together: prefetching the bytes while spinning on the end, not posting a blocking receive that
has no rival, and keeping the reader's and writer's words in separate pairs of cache lines. Prefetching ahead of the
writer did nothing. Putting small payloads in the line that holds the end is untried.

## Conformance

The latest results are in [docs/supported-mpi.md](../docs/supported-mpi.md). The outside suites found where programs can tell
MPICH's reading of the standard from ours, and we follow MPICH in each: how `MPI_Dims_create` breaks ties,
freeing a key twice, and what a C++ error handler returns. A zero-dimensional `MPI_Cart_sub` [follows the standard](bugs/b5-cart-sub-gives-null.md).

With the recording of blocking choices switched off on purpose, the master and worker example and
`tests/programs/modes.c` both fail. The runtime's comparison of replayed sends stops the job before their own audits do.

## The outside programs again

The build was commit 1fe056d with the change that became f214773, on a host whose load average was 400 to 750.

| Program | Result |
| --- | --- |
| MPICH 4.0.2's suite, three agents | 476 of the 502 that pass on stock MPICH: `pt2pt` 143 of 143, `coll` 176 of 200, `datatype` 67 of 67, `comm` 44 of 45, `group` 5 of 5, `topo` 18 of 18, `attr` 23 of 24. That is all 476 that use only supported features |
| ScaLAPACK's 88 testers | 85 give stock MPICH's exit code and counts. `xsllt` passes here and times out there. `xCbtest` and `xFbtest` end in their own abort on both, with 28 lines of passes here and 27 there |
| ScaLAPACK's `xdlu`, 8 ranks, two machines destroyed | 80 of 80 pass |
| NetPIPE's integrity mode to 8 MiB, on one agent and on two | 42 of 42 sizes each: plain, with early receives, and with synchronous sends. With `-z` it hangs at its second size, as on stock MPICH |
| MITgcm, 12 ranks, 200 steps, six machines destroyed and one frozen for 30 s | Twice, with and without a shared directory: 11,799 of 11,811 files equal stock MPICH's. The twelve `STDOUT` files differ only in timings and the processor's name |

The suite's failures:

- MPI-4's persistent collectives: `p_allgather`, `p_allgatherv`, `p_allred`, `p_alltoall`, `p_alltoallv`, `p_alltoallw`,
  `p_barrier`, `p_bcast`, `p_bcast2`, `p_exscan`, `p_gather`, `p_gatherv`, `p_neighb_allgather`, `p_neighb_allgatherv`,
  `p_neighb_alltoall`, `p_neighb_alltoallv`, `p_neighb_alltoallw`, `p_order`, `p_red`, `p_red_scat_block`, `p_redscat`,
  `p_scan`, `p_scatter` and `p_scatterv`.
- `cmsplit_type` uses an extension of MPICH's, and `keyval_double_free_win` uses windows.
- `scancel`, `pscancel`, `scancel_unmatch` and `cancelrecv` fail on stock MPICH too, and are not among the 502.

Programs written to be awkward were also run under `holdfast check`, which loses every rank once: Fortran with namelists,
direct, stream, scratch and asynchronous units, netCDF-4 and 240 MB of static data; C++ with `std::filesystem`,
`std::async` and mapped input; Python with pickles, SQLite and two BLAS threads; and C with children, timers, a rank that
finishes early and one that makes no MPI call for seconds. Their output was the same as undisturbed. A message of 4.5 GB
arrived whole, without faults. That and reading the code found four faults, all mended: `nftw` missed what lay in
subfolders; clocks in OpenMP's `single` did not replay; nor did `sysinfo`, `mktemp` and their kin; and ranks of a named
pool did not get the launcher's stack limit.

## An answer before its send

To let a synchronous send be cancelled, a rank now serves answers whenever it waits (da616f4). We took it that an answer always follows its
send. In a replay it need not: a survivor resends all of its answers at once, and a rank that waited for another lost one read one too early
and crashed, each time. Serving only the peers that owe an answer would have broken cancelling again, so an early answer is kept until its send
is made (a8b4832). `tests/programs/early.c` fails without that.

## The suites after the fixes for threads

On three local machines that shared four cores of a busy host.

| Suite | Result |
| --- | --- |
| MPICH 4.0.2, without the lines that are expected to fail, vary MPICH's tuning or ask for much memory | 563 of 564: `rma` 338 of 338, `pt2pt` 129 of 129, `io` 27 of 27, `threads` 69 of 70. The other folders were not run |
| mpi4py 4.1.2, on two ranks | The same 62 files pass as before. `test_io` took seven minutes |

The failure is `mt_pt2pt_msgrate`, which compares the rates of messages with and without threads, and failed before these fixes too on that host.
`rma_contig` and `atomic_rmw_gacc` took two minutes each, before and after.

## The suites at afc5812

Each test had three local machines, and up to nine ran at once on four cores of a busy host. The counts are in [docs/supported-mpi.md](../docs/supported-mpi.md#what-other-peoples-tests-say).
Stock MPICH ran only tests that failed here. No test that had passed gave a wrong answer.

**The 20 forms of `writeall` and `writeatall` in Fortran and C++ did not fit the suite's 180 s.** They had passed, and the last run left their folders out. Each makes 24,000 small collective accesses,
and since [M10](bugs/m10-mpi-io-order.md) each of those has a barrier, and then waits for output commit. Two were stopped at 180 s. Two were given longer, and passed in 553 s. The rest were not run.
Milliseconds for `MPI_File_write_at_all` of 4 bytes on 4 ranks, on an idle host, as medians of three runs:

| | 1 machine | 3 machines |
| --- | --- | --- |
| ed641db | 0.002 | 0.002 |
| ed641db, with a barrier before each | 0.47 | 13.6 |
| dafdccf | 13.0 | 15.6 |

Reading takes as long now. By the code, one machine pays too because of [R14](bugs/r14-silent-launcher.md): a file request takes the count of the rank's waits along, which must be durable first.
Both fixes stay, and the tests fit again since [M410](bugs/m410-collective-access-waits.md) was fixed. Two other ways out were considered, and neither was built:

- Ordering only accesses that overlap would let an independent access overtake another rank's last collective write, which is M10 again.
- Letting output wait for `Streams::depends` instead of `Streams::exposed` changes output commit, and R14's count would still have to be durable.

`adderr` fails, although the first run counted all of `errhan` as passed. It is no regression: the extension that it calls was refused at ed641db too.
Of `dtpack`, which compares timings, no earlier result was kept. `mt_pt2pt_msgrate` was not run.

Tests with very large messages write tens of GB of checkpoints and logs, and filled the disk once; they passed all the same. Give the pools a file system of their own.

At f451c6c, the tests that had taken at most 3 s were run again, with the same results.
At 69fb4f8a the same 1,378 were run once more, and none differed: 1,351 pass. So do the 219 tests of datatypes and MPI-IO that had passed within 20 s, mpi4py's `test_io` (195 s, from 642),
and the 16 forms of `writeall` and `writeatall` outside `f90` (113 to 156 s, four at once). Those of `f90`, and `writeord`, `writesh` and `iwritesh`, were not run.

`make demo` passes at afc5812. `make soak` passes at dafdccf, in 24 minutes: an agent has 33 MiB after 5,000 jobs and 38 after 10,000.
