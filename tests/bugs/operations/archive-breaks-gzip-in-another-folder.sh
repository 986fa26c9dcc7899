#!/bin/sh
# Bug A9.
# The file's other name is an old one in another folder.
exec "$(dirname "$0")/archive-breaks-gzip.py" elsewhere
