# E7: a script's input could not be read twice

- **Found by** independent testing of files and commands.
- **How it showed.** A second pass got nothing: from a second open of `/dev/stdin`, after `rewind` of a here-document of 100 kB, and from the second of `3< deck 4< deck`.
- **Cause.** Opening `/dev/stdin` duplicated descriptor 0. A file without a name was taken for a pipe. Descriptors with one file and position were taken for duplicates.
- **Fix.** `/dev/stdin` is opened anew like any `/dev/fd/N`. An input without a name comes as a copy. The stand-in tells duplicates by whether they share their flags.
- **Test.** `tests/bugs/process/scripts-input-cannot-be-read-twice.py`.
- **Rejected.** `kcmp` tells duplicates too, but containers often forbid it.
- **Still open.** A here-document of over 16 MiB is read like a pipe.
