# X69: the search for private files slowed every launch

**How it showed.** With 20,000 files of mode 0600 in an open folder, a job of three empty commands took 11.6 s instead of 0.3 s. The launcher and each agent
also went through `~/.cargo`, `~/.cache` and the like for every job, although those are hidden as a whole.

**Cause.** The search of [X16](x16-private-file-in-open-folder.md) passed over only paths with a rule, and hidden names have none. Each file that it found was a mount for each process.

**Fix.** It passes over the hidden names at the top. A folder with over 100 private paths and nothing else is covered as a whole. The job then took 0.9 s, on busy cores.

**Test.** `the_search_enters_no_hidden_folder_and_covers_a_folder_of_private_files_once`, in `sandbox/src/policy.rs`.

**Cost.** Commands cannot list such a folder, nor read an open file that appears in it later. Private files among open ones still cost each process 0.1 ms apiece,
and Linux allows 100,000 mounts; `--hide` or `--allow-read` spares that.
