# E41: what a child had read of a file was read again

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** Under a script's `< deck`, two children and then the rank each read the first line. The code was 0.
- **Cause.** The rank took over a child's position only in streams and in files that are open for update.
- **Fix.** It does so in any file that it only reads, as it collects the child. Children that run at once share one open file, until the rank itself reads or seeks.
- **Test.** `tests/bugs/process/childs-read-leaves-position.py`.
- **Cost.** One record for each child and open input, and a descriptor for each input while children run.
- **Still open.** A rank that reads before it has collected the child, or whose handler of `SIGCHLD` collects it, gets the child's bytes again, as in [E6](e6-child-reads-empty-stdin.md).
