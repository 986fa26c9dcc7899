# E122: `-configfile` changed a program's arguments

- **Found by** independent testing of the operator's tools.
- **How it showed.** `a\tb` became `atb`, and `x#c` stayed whole. MPICH keeps the first and cuts the second.
- **Cause.** Every backslash was an escape, and a comment had to begin a word.
- **Fix.** A backslash escapes only white space and `#`, which otherwise begins a comment anywhere.
- **Test.** A unit test in `crates/mpiexec/src/config_file.rs`, with the words that MPICH gives.
- **Cost.** A `#` within an argument must be written `\#`.
