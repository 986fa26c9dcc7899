# X12: a job read other jobs' records and private files, inherited descriptors, and could overwrite the installation

**How it showed.** A job read another's environment from its undo folder, `~/keys/cloud.pem`, and the key behind a link in
`~/.ssh`. A command wrote through a descriptor of the user's shell. A rank overwrote `mpicc`.

**Cause.** Each rule covered only the first case that had come to mind.

**Fix.** File requests are refused for `.holdfast-*` anywhere. A sandbox covers those that the links in `records`, in the
folder of jobs, lead to when it is made. Closed folders of the home folder are hidden, unless the job's directory or Holdfast
is in one, and so are the targets of links in `.ssh`, `.aws`, `.gnupg` and `.kube`. No descriptor above 2 passes into a
sandbox. All of the installation's `bin`, `include` and `share` is read-only.

**Tests.** `tests/bugs/security/other-jobs-records.py`, `private-files-readable.py`, `inherited-descriptors.py` and
`installation-writable.py`.

**Cost.** Inputs in a closed folder of the home folder need `--allow-read`. Deeper files were
[X16](x16-private-file-in-open-folder.md).

**Attacked** by reading. The installation's `share`, from which root copies systemd's units, was still writable, and is not now
(`installation-writable.py`). Links below other hidden folders, such as `~/.config/rclone`, are not followed, but their targets are hidden by their modes. An agent without slots did not
hide the folder of jobs ([X65](x65-head-agent-ignores-hide.md)). Standard input still passes to rank 0's script, as it must.
