# K14: without a majority, a machine with a full disk handed no copy on

- **Found by** independent testing of the core.
- **How it showed.** It had every rank's last copy, empty replacements got none, and the job was lost with it.
- **Cause.** One list said both which copies count and which can be handed on, and it was empty while records could not be written.
- **Fix.** Such copies are listed, but do not count, as in [K11](k11-notices-without-majority-lose-job.md). That alone saved the job in 4 of 20
  simulated runs: as disks fill one after another, a rank's own machine is named its holder, and never becomes ready. So a new holder that has the
  saved checkpoint and the log hands those on too.
- **Test.** `a_full_disk_hands_its_copies_on_without_a_majority` in the simulator's tests.
- **Cost.** None known.
