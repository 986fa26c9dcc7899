#!/usr/bin/env bash
# machine.sh BUILT NETWORK STOLEN_PERCENT_MAX AGENT...: makes a host of the testbed like a real machine, and becomes its agent.
set -euo pipefail
built=$1
read -ra network <<<"$2"
# Spread evenly over the machines' numbers, and the same in every run.
stolen=$((${HOSTNAME#m} * 62 % 101 * $3 / 100))
shift 3

ip link set dev eth0 mtu 65000
ip tuntap add dear0 mode tun
ip link set dev dear0 mtu 60000 txqueuelen 10000 up
read -r _ _ own _ < <(ip -4 -brief address show eth0)
ip route add 198.18.0.0/17 dev dear0 src "${own%/*}"
# The desk has an ordinary link.
ip route add 198.18.0.1 dev eth0 mtu 1500
nice -n -20 "$built/network" "${network[@]}" &
chrt --fifo 1 "$built/steal" "$stolen" &

DISK_PATH=$(printf '%s\n' "$@" | sed -n '/^--data-dir$/{n;p}') LD_PRELOAD=$built/disk.so exec "$@"
