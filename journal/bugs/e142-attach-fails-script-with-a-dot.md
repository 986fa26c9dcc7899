# E142: `attach` failed a `sh` script with `cp ../deck .`

- **Found by** independent testing of the fix of [E101](e101-scripts-hidden-tail-is-lost.md), which had caused it.
- **How it showed.** The code was 1, though nothing was lost.
- **Cause.** Any word `.` counted as sourcing a file.
- **Fix.** Only a command's name does.
- **Test.** `a_script_that_ends_with_its_program_loses_nothing_with_its_launcher`, and a unit test in `crates/files/src/service/script.rs`.
- **Cost.** None.
