# V40: a child could not read its rank's file of mode `a+`

- **Found by** independent testing of children and scripts.
- **How it showed.** The rank rewound the file and forked. The child got `EBADF`, and summed 0 for 10 with code 0.
- **Cause.** Any file in append mode was [lent](../lent-files.md), for writing only.
- **Fix.** One that is also open for reading, and not at its end, is passed like any file that is open for update.
- **Test.** `tests/bugs/process/child-cannot-read-appended-file.py`.
- **Cost.** A child's write to such a file now stops the job on a machine that cannot write it.

## At the file's end

- **Fix.** A lent file has its rank's access mode. So a child's reads, mappings, seeks and `pwrite`s work there, which also ends a stop of [M340](m340-child-cannot-write-update-file.md).
  A second run cannot read a file that has changed since its first start, nor can any child read a pipe in a file's place. The library notices that failure, and the job stops.
- **Tests.** The same, `second-run-reads-lent-file.py`, `bare-childs-write-is-refused.py` and `static-child-is-seen.py`.
- **Cost.** A loss amid such a child may stop the job. So does a child that tries to read a pipe, even if its rank's file is write-only.
- **Without an environment.** The small library that such a child keeps now reports the failure too (`retry/src/inherited.rs`), at the cost of a look at its descriptors as it starts. The test is `bare-childs-read-fails-unnoticed.py`.
- **A static child's** failure is reported by its [tracer](../tracer.md), so that stops the job too (`static-childs-read-fails-unnoticed.py`).
