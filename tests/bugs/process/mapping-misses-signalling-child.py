#!/usr/bin/env -S python3 -B
# Bug V1.
"""A rank's mapping must have what a living child has written before a signal or a semaphore."""
from harness import main
from views import none_stale

main(lambda folder: none_stale(folder, {"mapping-follows-child": "sem_wait sem_timedwait sem_trywait sigwait sigwaitinfo"}))
