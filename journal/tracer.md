# A program that can load no library is traced

**The problem.** The [seccomp filter](seccomp-filter.md) makes calls wait, and a signal ends that wait with `EINTR`. A preloaded library hides that, waits on a full disk, and reports the few calls that no filter can afford to pick.
A static program loads none. Each of its troubles had got a patch of its own, and each patch had another side:

| Patch | Its other side |
| --- | --- |
| Reads from the lowest 4 GiB were not picked before a restore | They were not compared between machines, and failed after one ([L112](bugs/l112-command-calls-interrupted.md)) |
| The supervisor added `SA_RESTART` to a handler of `SIGCHLD` | Any other signal still made a file look missing |
| The filter picked `mmap` from those addresses | It could fail ([V200](bugs/v200-static-childs-mmap-is-interrupted.md)), and `-static-pie` lies elsewhere ([V144](bugs/v140-fixes-for-locks-and-second-runs.md)) |
| None | Writes were lost on a full disk ([E10](bugs/e10-full-disk-loses-commands-writes.md)), and a refused read went unnoticed ([V40](bugs/v40-child-cannot-read-appended-file.md)) |

**The rule.** Both filters pick `execve` and `execveat`. If the program, or the interpreter that its `#!` leads to, is not dynamic against 64-bit glibc, the supervisor starts a tracer (`files/src/service/tracer`).
That does by `ptrace` what the library does, from the same tables (`image-format/src/retrying.rs`). It follows threads and children, and leaves a process once that executes a program which has the library. All the patches above are gone.

- The tracer is a hidden subcommand of `holdfast`, so every form of the installation has it. It is a process of its own, since a command outlives its launcher.
- It cannot reach the supervisor itself. It makes the thread ask, with all signals blocked, and then puts the registers back.
- The first `execve` of a rank or command is not picked, because its starter waits for it. That process waits on a socket for its tracer instead.
- Where tracing is refused the job stops, unless it has `--allow-unsupervised`. Dynamic programs are not traced, so debuggers work on them as before.
- Under Yama a tracer needs to be an ancestor, to own the tracee's user namespace, or to have its consent. So the supervisor may answer a library's `execve` with the id of the tracer's parent, and the library passes that to `PR_SET_PTRACER`.
  The kernel at hand has no Yama, so that way was never run.

## Options

| Option | Verdict |
| --- | --- |
| The supervisor makes every `write` | Two context switches for each write of every program, and no cure for `EINTR` |
| A filter with `SECCOMP_RET_TRACE`, to stop only at some calls | A filter outlives `execve`, and its calls fail once the tracer has left for a dynamic program |
| A thread of the agent or launcher as the tracer | It would end with them, and their own `waitpid` would see its stops |
| **A process that stops at every call** | Chosen. A call cost about 55 µs on busy cores in a trial. |

## What tracing itself broke

- **A fast timer starved the tracee.** A signal costs three stops, so under a period of 200 µs the next was due as the handler returned, and V200's script did not end in 60 s.
  The tracer now moves to its tracee's core. That alone guarantees nothing, so a timer's signal that comes sooner after its handler than that took stays blocked for up to 1 ms.
  With both, the script takes 10 s on shared cores, and a period of 20 µs gets on. They were not measured apart.
- **Ignored signals wake a traced thread.** `SIGCHLD` so ended `epoll_wait`, and a write to a pipe after a part. The tracer resumes both, but such a wait's limit counts anew.

## Wrong guesses

- *Only children and commands need it.* A wrapper that is not a shell script is the rank's own first program, and that `execve` was exempt.
- *A static program's children are static, or have the library.* `env -i` in a static shell loses it. The tracer stays unless the new environment preloads one.
- *A program without an interpreter is static.* So is the loader, which `ldd` executes. It is told by its `DT_SONAME`.

## Limits

A static debugger cannot trace its children, which have a tracer already.
If somebody kills a tracer, the kernel kills its programs (`static-command-outlives-its-tracer.py`).

Only a command's first launcher can answer its `execve`. After that the supervisor has a helper look at the program, and notes in the command's record if that cannot be traced.
The next launcher then stops the job as the command ends (`attach-passes-untraced-command.py`). Work in the background with such a note counts as cut short, so the job ends with 1. So does any job whose script or filter has lost its launcher.

**Why the refusal comes at the start.** A job that runs a static program where `ptrace` is refused is mostly right, and earlier releases ran it. A later stop would have to come when a write finds the disk full,
or when a signal cuts a call short before the supervisor has taken it. Neither needs a loss, and without a tracer nothing tells of either: the kernel withdraws such a call in silence, and `/proc` does not show which handlers lack `SA_RESTART`.
A filter that picks every `write` could not see its result, and would make that call interruptible too. So the refusal stays, and the changelog names `--allow-unsupervised`.

## A checkpoint traces threads for a moment

The same means closed [I1](bugs/i1-checkpoint-cuts-threads-sleep.md) and [I70](bugs/i70-checkpoint-cuts-socket-wait.md). A handler cannot learn which call its signal has interrupted, and a look before the signal may be stale.
A helper that shares the rank's memory now seizes each thread, sends the signal, and writes the call's number into it as the thread takes it (`image/src/threads/brief_trace.rs`).

**Rejected, untried.** `PTRACE_INTERRUPT` before the signal would itself end `epoll_wait`, with no handler to resume that if the helper died. Syscall User Dispatch cannot tell a thread that computes from one that is about to lie down in a call.

## Attacked

All on overloaded cores, and without Yama, for which a seccomp filter stood in. So the way by consent has still never run.

| Tried | Found |
| --- | --- |
| An OpenMP model with a thread in timed waits, saved every 150 ms: kills, stops of ranks and agents, `suspend`, a move and a lost machine | Right. So it was with kills and stops for an unprivileged user and where `ptrace` fails, with a kill under Valgrind, and undisturbed under gdb. |
| The same where a filter kills for `ptrace` | **Each checkpoint wrote a core file into the job's directory.** The helper now limits that (`checkpoint-dumps-core.py`). Before Linux 5.16 such a death ends all that share the memory, by our reading; a probe in a forked process would avoid that. |
| A snapshot of 33 threads | 17.8 to 18.2 ms of processor time for each checkpoint, with the program's own. Without the trace it was 14.5 to 17.2 ms. |
| 20 lines with BusyBox, a threaded Go program and `ldconfig -p`, as commands, children and a script | The output and statuses of the last release. Many small calls are slower: 20,000 blocks of `dd` took 1.6 to 2.8 s, and 0.4 s before. |
| A killed tracer, and a static program after `attach` | **Both went on untraced.** See the limits above. |
| A wrapper that sleeps as its program asks for the rank | **The sleep was cut short** ([I1](bugs/i1-checkpoint-cuts-threads-sleep.md)). |
| `bind` to a path, and then `restart` | **It failed the second time,** in ranks, children and commands ([D9](bugs/d9-commands-filter-passes-unknown-calls.md)). A 32-bit program's is still not picked. |

A first fix of the last had the supervisor take libc's `bind` for a raw call, and so stopped most restarts. The first run of its script had passed.
