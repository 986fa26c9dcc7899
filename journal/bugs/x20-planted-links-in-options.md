# X20: a link that one job left had the next one granted `~/.ssh`

**How it showed.** A job left the link `keys` to `~/.ssh`. The next `--wdir keys` could read and write there. So could
`--allow-read keys/`, a library path with a last slash, `--allow-write keys/config` and `--events keys/rc`. `--allow-write out`
followed a link to `~/bin`. A job that turned the link `archive` elsewhere had its sets written there.

**Cause.** [X11](x11-planted-links.md) checked two options, and only for private targets. Its test for a link was blind after a last
slash, which has the kernel follow the link, and for a path that did not exist yet.

**Fix.** All those options go through `Confinement::check_links`. Writing through such a link is also refused in the home folder,
`/etc`, `/usr` and software on the path. An archive behind one is resolved at the launch, and `restart` follows it only to an archive
of which the user has a record. `--events` takes a link to `/dev/stdout` again.

**Test.** `tests/bugs/security/planted-links-in-options.py`.

**Cost.** `--wdir` and `--allow-write` must name a folder in the home folder itself, and not a link to it in the job's directory.

**Links from elsewhere.** At first only links in the current directory, temporary folders and `--allow-write` were suspected. But any folder may
have been a job's, so now every link is that leads out of its own folder, but for the system's and those directly in the home folder or in a hidden
one. A job could also turn away a link that `--hide` names, so the folder of jobs keeps all that such a path has led to. The test is
`tests/bugs/security/links-from-elsewhere.py`. Private software behind such a link now needs `--allow-read`.

**Attacked** by reading, and with a closed virtual environment on the path. Nothing was found.
