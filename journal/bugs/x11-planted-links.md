# X11: planted links and folders were followed

**How it showed.** A link `lib64` beside `bin/model` opened `~/.ssh` to the next launch. Links at `--events`, in `check`'s
readings and in the archive had files outside written. An agent took a data folder that another user had made, and wrote
through a link in it.

**Cause.** Each of these was opened by name, outside the sandbox.

**Fix.** No software is implied through a link in a folder that the job may write, but for the program itself, which must be
executable. `--events` follows no link, except in `/dev` and `/proc` and to `/dev/null`. `check` makes its file anew. A set
of the archive is opened without following, and the job cannot replace the archive's folder. An agent closes its data folder
to others, and refuses it if it or an entry belongs to another user than its own or root. An `--allow-read` or `--allow-write` that leads through such a link to something private is refused.
The Slurm template uses `mktemp`.

**Tests.** `tests/bugs/security/planted-links.py` and `planted-data-folder.py`.

**Cost.** `--events` refuses a link. Private software that is reached through a link in the job's directory needs
`--allow-read`.

**Attacked** with links at other options, and with a last slash. Seven ways led through: [X20](x20-planted-links-in-options.md).
