# V9: a shared mapping kept truncated bytes

- **Found by** independent testing of the job's files, and of a scientist's everyday use.
- **How it showed.** A mapped file was written anew, shorter. The mapping summed 60500 for 60.
- **Cause.** A refresh never shortened the copy, and `O_TRUNC` and `truncate` did not touch it.
- **Fix.** All three now set its size.
- **Test.** `tests/bugs/process/mapping-keeps-truncated-bytes.py`.
- **Cost.** None.
