# X67: a key behind a hidden link was readable in a folder that the job may use

**How it showed.** `~/.netrc` was a link to `~/dotfiles/netrc`, of mode 0600. A job that was launched in `~/dotfiles`, or allowed to read it, read the key.

**Cause.** Since [X16](x16-private-file-in-open-folder.md) its mode hid the file already, so it got no rule of its own. Modes count for nothing in a granted folder.

**Fix.** Whether a path needs a rule is judged without modes (`Policy::restrict`).

**Test.** `tests/bugs/security/linked-key-in-granted-folder.py`.

**Cost.** None.
