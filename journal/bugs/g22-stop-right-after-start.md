# G22: a stop just after a rank's start was dropped

- **Found by** one failure of `system-v-memory-within-reach.py` on a busy host. 800 more such jobs did not show it.
- **How it showed.** A rank's refused call failed, the rank went on, and the job ended with code 0 and no word. Every stop by a rank's supervisor takes this path.
- **Cause.** A rank can run before the spawner's thread has told the event loop of it. That had no process to kill then, and said that it had.
- **Fix.** It says that it has not, and the supervisor asks again while the call waits.
- **Test.** `tests/bugs/security/stop-right-after-start.py` holds that thread up.
- **Cost.** None.
