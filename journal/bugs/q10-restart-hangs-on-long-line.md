# Q10: a restart hung on a long line

- **Found by** independent testing of the operator's tools.
- **How it showed.** A rank had printed over 4 MiB without a newline since the last set. The restarted job printed nothing and never ended, while `status` said `running`.
- **Cause.** Repeated bytes counted as published only at their line's end, which could not come once they had filled the stream's window.
- **Fix.** A repeated line counts in pieces of 1 MiB, as it was printed.
- **Test.** `a_long_line_that_is_repeated_does_not_fill_the_window` in `crates/launcher/src/echoes.rs`.
- **Cost.** If such a line differs, it is printed again only from that piece on.
