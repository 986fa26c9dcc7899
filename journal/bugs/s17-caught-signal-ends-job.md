# S17: a signal from outside ended the job if the program's handler passed it on

**How it showed.** A rank got SIGTERM three times without getting further. Its handler raised the signal again, as those of many runtimes do, and the job
ended as "crashed at the same point again and again".

**Cause.** [S1](s1-kills-end-a-job.md) blames a program for the signals that it sends itself. During a shutdown it excused an exit, but not a crash.

**Fix.** A signal that is blocked when it is raised, as it is within its own handler, is not noted as the program's. After its agent has had SIGTERM, no crash counts against a program.

**Test.** `operations/caught-signal-ends-job.py`.

**Cost.** A program that ends itself by a signal which it has blocked is tried on other machines, and then pauses until it is cancelled.
