# V40: a child could not read its rank's file of mode `a+`

- **Found by** independent testing of children and scripts.
- **How it showed.** The rank rewound the file and forked. The child got `EBADF`, and summed 0 for 10 with code 0.
- **Cause.** Any file in append mode was [lent](../lent-files.md), for writing only.
- **Fix.** One that is also open for reading, and not at its end, is passed like any file that is open for update.
- **Test.** `tests/bugs/process/child-cannot-read-appended-file.py`.
- **Cost.** A child's write to such a file now stops the job on a machine that cannot write it.
- **Left.** At the file's end a child's `read` still gives `EBADF` and its `mmap` fails, unnoticed.
