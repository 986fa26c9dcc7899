#!/usr/bin/env python3
# Bug R42.
"""Two threads send under one lock, in an order that the result does not depend on. The job must outlive a lost rank."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: replayed(folder, compile_cases(folder), "critical", 400))
