# Z12: comments in an `--app` file became arguments

- **Found by** independent testing that recreated users' reports.
- **How it showed.** For `model --days 30 // --days 2`, Open MPI 4.1 passes two words. Holdfast passed five, with code 0.
- **Cause.** `mpiexec/src/config_file.rs` knew only `#`. Open MPI 4 cuts a line at any `//`, and 5 at none.
- **Fix.** A `//` that stands alone begins a comment. Within a word, as in a URL, it stays. At either end of a word it could mean either, and is refused.
- **Test.** `slashes_in_an_app_file_are_a_comment_or_part_of_a_word_or_refused` in that file.
- **Cost.** A file with `folder//` or `//path` must be edited, or passed by `-configfile`.
