# E104: a command lacks the stdin that a wrapper has given its rank

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** Under `subprocess.run(model, input=...)`, `system("wc -l")` counts 0 lines. With `stdin=DEVNULL` it reads the job's stdin. The code is 0.
- **Cause.** A request describes only inputs that the launcher serves, and `/dev/null` stands for the job's stdin.
- **Fix.** The rank records a copy of the pipe or file for the command, and then reads as much as that has. A `/dev/null` that is open for writing too is not the agent's.
- **Test.** `tests/bugs/process/command-lacks-wrappers-input.py`.
- **Cost.** That copy is in the journal for each command. The first waits a second for a pipe that stays open.
- **Tried in vain.** Deciding at each command whether to record: a restored rank may lack the pipe. It is decided as the process joins.
- **Still open.** A wrapper's `/dev/null` that is open only for reading stands for the job's stdin. A command of a thread without MPI gets nothing, which is said.
- **What is left shows** in `tests/bugs/process/wrappers-null-reads-jobs-input.py`, which is expected to fail. The thread's case is from reading the code.
