# X16: a file that only its owner may read was not hidden in an open folder

**How it showed.** A command read `~/Downloads/cloud.pem`, of mode 0600.

**Cause.** Only the top of the home folder was looked at.

**Fix.** A file request is judged by the modes on its path, when it is made. Mounts and Landlock go by path, so for a sandbox the home folder
is searched (`sandbox/src/private_files.rs`), but for what is hidden, writable, software or allowed. Up to 2,000 entries that is done for each
process, and beyond that once for a job. On a network file system the launcher's result is staged with the job, so that a thousand machines
do not search again. Covers are mounted one by one, since there may be more than a process has descriptors.

**Not chosen.** A search that stops early must either leave files open or hide software such as a Spack tree. Only root can have the
kernel apply the rule, by an idmapped mount.

**Test.** `tests/bugs/security/private-file-in-open-folder.py`.

**Cost.** A launch takes one `stat` for each entry of the home folder, which may be minutes on a large one; the launcher says so after 5 s, and
`--hide` or `--allow-read` spares it. Each private file is a mount for each rank and command. Inputs of mode 0600 outside the job's directory need
`--allow-read`. The staged description has a new field. Files that appear later are [X41](x41-later-private-file.md).

**Attacked** with a umask of 077 (a program, its library, its inputs and a virtual environment), with links to keys, and with 20,000 private files. That found
[X67](x67-linked-key-in-granted-folder.md), [X68](x68-project-under-closed-umask.md) and [X69](x69-search-slows-launch.md). A home folder of a million open files was not tried.
