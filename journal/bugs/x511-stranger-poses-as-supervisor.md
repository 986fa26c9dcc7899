# X511: a job could pose as a command's supervisor to the next launcher

**How it showed.** By reading. With an archive, `attach` connects to an abstract socket of [the command's supervisor](l40-restart-repeats-commands.md). Once that had ended, a process of the job could take the name, and make up calls.
The launcher would read their paths from the memory of any process of the user's, and the files that it then saved could tell the job what it had read.

**Cause.** The launcher checked only the user at the other end, which is the job's too.

**Fix.** The supervisor notes in the command's record whose connection it has accepted. The job cannot write there, and without that note the launcher takes no call (`adopt` in `files/src/service/waiter.rs`).

**Test.** `a_later_launcher_follows_the_supervisor_…` in that file.

**Cost.** Two small writes for each command that outlives a launcher. The record's format changed.

**Attacked** by taking the ended supervisor's name and sending the next launcher a made-up call. It hung up without an answer, and the job ended rightly.
