# A17: after `attach` a rank read a file that had replaced its stdin

- **Found by** independent testing of the operator's tools.
- **How it showed.** The rank read the next run's input, with code 0.
- **Cause.** Only the bytes that had been read were checked.
- **Fix.** The file at that path counts only if it has the first one's identity, or its size and time. Otherwise `attach` asks for the input, with code 75.
- **Test.** `tests/bugs/operations/attach-reads-replaced-stdin.py`.
- **Cost.** In a directory that was copied without its times, the input must be given again.
