# T210: three tests ran out of time beside others

- **Found by** CI, in which `no-majority-repairs-nothing.py` (S2), `cut-host-is-last-copy.py` (S11) and `a_machine_hears_all_and_none_hears_it` have each failed at random.
- **How it showed.** Each demands a rate of steps. The jobs were still running and printing when their time was up, and the two scripts had been charged up to three times their usual processor time.
- **Not the cause.** Format 8 is no dearer than da218ec9 for these. On the same four cores, in turn:

  | Processor seconds | da218ec9 | Format 8 |
  | --- | --- | --- |
  | S2 | 13.7, 14.0, 13.4 | 12.2, 12.6, 12.5 |
  | S11 | 30.1, 30.7, 30.5 | 33.1, 31.6; and 46.4 when other scripts came to share the cores |

- **Cause,** inferred and not reproduced. The longest scripts start first, so both ran just while all scripts that write 8 to 30 GB did, although each had a lane of its own.
  The networks test fails in the same words on shared cores, and on a disk of 12 MB/s, where etcd loses its majority.
- **Fix.** The two scripts run alone. The heavy writers run one at a time, after every other test with a deadline. The networks test has a lane, beside only tests of its kind. No limit has changed.
