# E104: a command lacks the stdin that a wrapper has given its rank

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** Under `subprocess.run(model, input=...)`, `system("wc -l")` counts 0 lines. With `stdin=DEVNULL` it reads the job's stdin. The code is 0.
- **Cause.** A request describes only inputs that the launcher serves, and `/dev/null` stands for the job's stdin.
- **Fix.** The rank records a copy of the pipe or file for the command, and then reads as much as that has. The record has a key, so a thread without MPI can make it.
  The agent gives rank 0 an empty memory file of a known name, and only that stands for the job's stdin.
- **Tests.** `command-lacks-wrappers-input.py` and `wrappers-null-reads-jobs-input.py` in `tests/bugs/process`.
- **Cost.** That copy is in the journal for each command. The first waits a second for a pipe that stays open.
- **Tried in vain.** Deciding at each command whether to record: a restored rank may lack the pipe. It is decided as the process joins.
- **Wrong at first.** Any `/dev/null` that was open only for reading was taken for the agent's. A flag on the agent's would not do either, since a shell's `</dev/stdin` opens the file anew.
