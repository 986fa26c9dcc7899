# E104: a command lacks the stdin that a wrapper has given its rank (open)

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** Under `subprocess.run(model, input=...)`, `system("wc -l")` counts 0 lines. With `stdin=DEVNULL` it reads the job's stdin. The code is 0.
- **Cause.** A request describes only inputs that the launcher serves, and `/dev/null` stands for the job's stdin.
- **Test.** `tests/bugs/process/command-lacks-wrappers-input.py`, which is expected to fail.
