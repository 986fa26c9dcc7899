# E41: what a child had read of a file was read again

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** Under a script's `< deck`, two children and then the rank each read the first line. The code was 0.
- **Cause.** The rank took over a child's position only in streams and in files that are open for update.
- **Fix.** Children that run at once share one open file for each input. The rank looks at that before each read, seek, child and command, and as it collects a child. It sets it after each move of its own.
  The last position outlasts the file, for a child that a handler of `SIGCHLD` collects.
- **Tests.** `tests/bugs/process/childs-read-leaves-position.py` and `uncollected-childs-read-is-repeated.py`.
- **Cost.** While children run, a descriptor for each input, and about fifteen system calls and an entry in their transcript for each read.
- **Tried in vain.** Looking only at the collection missed every read before it.
