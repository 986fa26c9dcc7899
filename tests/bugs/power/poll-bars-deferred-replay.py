#!/usr/bin/env -S python3 -B
# Bug H911. Expected to fail.
"""A rank that is restored from memory, and then waits in `poll` for an alarm, must not keep an older replay from its messages."""
import held_alarm
import powercut

powercut.main(lambda lab: held_alarm.test("poll", lab))
