# A30: `restart` kept a command's write through a mapping

- **Found by** independent testing of the operator's tools.
- **How it showed.** Month 1 used month 2's input, with code 0.
- **Cause.** Nothing was saved of a file that was opened with `"a+"`.
- **Fix.** It is saved whole, and its appends are proven as before.
- **Test.** `tests/bugs/operations/restart-keeps-commands-overwrite.py`.
- **Cost.** A copy of such a file for each set.
- **Second fix.** A command or child could also clear `O_APPEND` by `fcntl`, or punch a hole. With an archive, both seccomp filters now pick those calls, and `RWF_NOAPPEND`.
  If the descriptor appends, that is logged as an open for update (`files/src/service/overwrites.rs`). The test is `restart-keeps-overwrite-of-appended-file.py`.
- **Its cost.** A filter cannot tell a file from a pipe, so each `F_SETFL` without `O_APPEND` waits for the supervisor. Where no library of ours repeats it, a signal can fail it, as in [L112](l112-command-calls-interrupted.md).
- **Tried.** The commands' preloaded library showed the supervisor an open first. That missed static programs and most children.
- **Not chosen.** To save each file that is opened to append would copy every log for each set.
