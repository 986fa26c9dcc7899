# K102: `drain` took one of several machines of a name

- **Found by** independent testing of the core.
- **How it showed.** Five agents on one computer had its name. `drain` said that it had left, and taking it away lost the job.
- **Cause.** The command took the first member of that name.
- **Fix.** It drains all of them. A refusal would have left no way to drain any.
- **Test.** `tests/bugs/operations/drain-takes-one-namesake.py`.
- **Cost.** To drain one of them, send its agent SIGTERM.
