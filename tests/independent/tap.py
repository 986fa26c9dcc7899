#!/usr/bin/env python3
"""Prints the datagrams of tap.h as `time address rank pid round chain`. Usage: tap.py PORT"""

import socket
import struct
import sys

SO_TIMESTAMP = 29

listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
listener.bind(("0.0.0.0", int(sys.argv[1])))
while True:
    words, [(*_, stamp)], _, (address, _) = listener.recvmsg(16, 64)
    seconds, microseconds = struct.unpack("2q", stamp)
    print(f"{seconds}.{microseconds:06}", address, "%d %d %d %08x" % struct.unpack("4I", words), flush=True)
