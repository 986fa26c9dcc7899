# E44: a command inherits no descriptor above 2

- **Found by** independent testing of the ranks' files, children and commands.
- **How it shows.** `./model <(seq 3)` cannot hand its argument to a tool by `system()`.
- **Cause.** The request for a command describes only its rank's stdin.
- **Fix.** The rank gives back what it has read ahead ([E100](e100-script-reads-programs-input-again.md)), and the stand-in sends the launcher the script's pipes themselves. That also serves a script's pipe on stdin which is too long to copy ([E6](e6-child-reads-empty-stdin.md)).
- **Tests.** `tests/bugs/process/command-lacks-ranks-descriptors.py` and `command-loses-pipe-with-script.py`.
- **Cost.** For each command, a request for each such pipe, one more, and a thread. If the launcher is replaced amid a command that has an unended pipe, the job's code is 1, even if the command did not use it.
- **Still open.** A command inherits no file above 2 (`command-lacks-ranks-files.sh`, expected to fail), and one of `popen` no pipe. It fails with an error of its own.
