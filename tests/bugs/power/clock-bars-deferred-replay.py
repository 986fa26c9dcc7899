#!/usr/bin/env -S python3 -B
# Bug H910.
"""A rank that is restored from memory, and then sleeps until its clock ticks, must not keep an older replay from its messages."""
import held_alarm
import powercut

powercut.main(lambda lab: held_alarm.test("clock", lab))
