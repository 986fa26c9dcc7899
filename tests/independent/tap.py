#!/usr/bin/env python3
"""Prints the datagrams of tap.h as `time address rank pid round chain`. Usage: tap.py PORT"""

import socket
import struct
import sys
import time

listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
listener.bind(("0.0.0.0", int(sys.argv[1])))
while True:
    words, (address, _) = listener.recvfrom(16)
    print(f"{time.time():.3f}", address, "%d %d %d %08x" % struct.unpack("4I", words), flush=True)
