#!/usr/bin/env bash
# Bug T6.
# By default systemd stops a whole unit when the kernel kills one of its processes for want of memory.
grep --line-regexp OOMPolicy=continue deploy/systemd/holdfast-agent.service
