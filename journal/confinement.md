# Confining a job

[The threat model](../docs/security.md) says what holds. Before this, a rank could open `~/.ssh/id_rsa` through the
launcher, `system()` ran as the launcher's user with no limit, and a rank could read the token file beside its agent.
Against that build, the tests in `tests/tests/system/confinement.rs` do all of that.

## What may be read

| Option | Why not, or why |
| --- | --- |
| Only the job's directory and what is allowed | Nearly every model would need options: forcing lies in `/data`, and MITgcm links its inputs from `../input`. |
| Also what the command line, links and namelists name | A path may be put together at run time. And a hostile job could plant a link or a namelist for the next launch. |
| **All but what is private; `--hide` for more** | Chosen. Credentials are in few and conventional places. The price is that other data can be read. |

Writing is the other way round, since one changed file anywhere may be enough to take the account.

## With what

| Option | Why not, or why |
| --- | --- |
| Landlock alone | It allows a folder only with all that is in it. The tutorial keeps the token in the job's directory, and a local pool's is in `/tmp`; going round those would forbid new files there. It does not cover `chmod`. It is the fallback. |
| A mount namespace alone | Leaves signals and sockets, and many sites forbid user namespaces. It is the other fallback. |
| bubblewrap | One more program to ship, and a process between the agent and its rank. |
| Another user for ranks | Needs root, and the job's files would not be the user's. |
| **Both, from one policy** | Chosen. |

File requests cannot be left to a sandbox: the thread that serves them also writes the launcher's records, and a refusal
must be named. They use `openat2` with `RESOLVE_NO_SYMLINKS` on the resolved path, so a race can only make one fail.

Rules go by name, so `mv` of a folder above the token would uncover it for the next command. Each writable folder on the
way to a rule is therefore a mount point, which cannot be renamed, and the file service refuses to move it.

An empty job of 128 ranks on 3 shared cores took 0.49 s with the sandbox and 0.27 s before it: under 2 ms a rank.

## Keys in images

The keys of a direct connection are in the rank's memory, so `--plain-bulk` sent them in the clear. Keeping them out of images would mean scrubbing stacks and registers that
the cipher has used, which cannot be checked. Changing them at each checkpoint leaves recorded traffic readable. So the image of a process that has had keys
says so in its name, and whoever pulls it encrypts, except on loopback.

## Wrong guesses

- That a refused `open` for reading and writing should be named at once. gfortran opens every input so, and then again
  for reading alone. The notice now waits for the rank's next request.
- That dropping root's capabilities changes nothing else. It had `exec` turn address randomisation back on, which the test of
  uninitialised padding found.
- That a job's grants could be resolved again by each launcher. The job may by then have put a link in a granted place.
