#!/usr/bin/env python3
# Bug M7.
"""As discarded-page-keeps-its-bytes.py, where the kernel has no MREMAP_DONTUNMAP. A seccomp filter stands in for its age."""
import sys
sys.dont_write_bytecode = True
from process_state import check

check("old-kernel", "0")
