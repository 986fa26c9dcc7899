# L200: `attach` refuses if the launcher was lost during a command

**How it showed.** The launcher got `SIGKILL` or `SIGTERM`, or lost power, while a rank waited in `system()`. `attach` named the command and exited with 1, so the job stood until its user acted.
That breaks P40. Programs that run a command every second or so met it four times under random faults.

**Cause.** Only the launcher recorded a command's end. After `SIGKILL` the command ran on to its end, and `attach` refused all the same. With `--force` it ran twice, and the code was 0.
After `SIGTERM` it did not get to its end.

**Fix.** The command's parent is now a process outside its sandbox, which outlives the launcher (`files/src/service/waiter.rs`). It holds the lock of a file among the job's records until it has written the status and the output there.
The diary names that file. The next launcher waits for the lock and gives the rank that result, with `--force` too, or runs the command if it had not begun. No set is archived meanwhile.
A launcher that leaves a job which goes on no longer kills such a command. The parent does, once the file is removed, as at the job's end.

**Tests.** In `tests/bugs/power`: `command-blocks-attach.py` and `command-outlives-launcher.py`. Four ranks ran 1,200 short commands while their launcher was replaced about every half second, with and without an archive. That found [L321](l321-supervisor-without-listener.md).

**Cost.** On a pool, each command has one more `fork`, a file that is not synced, and a copy of its output. The diary's format changed.
With an archive, a command that is about to change a file waits for the next launcher ([L40](l40-restart-repeats-commands.md)).

**Open.** The refusal stays where the end is not known: after a power cut (`power-cut-amid-command.sh` is expected to fail), on another computer, and if the parent has been killed, or the command by a signal that a shutdown sends.
It also stays if a rank's append must be taken back, which could take the command's with it; in a job launched in a home folder, whose commands need the launcher to make names; and before Linux 5.9.

**Attacked** from within a command, which can neither see its record nor signal its parent or reach its descriptors or memory. The parent holds none of the launcher's pipes or locks, and nothing
is left after Ctrl-C, `cancel` or the job's end. A `restart` beside the command found [L370](l370-restart-beside-old-command.md), and work in the background [L371](l371-background-killed-with-launcher.md).
