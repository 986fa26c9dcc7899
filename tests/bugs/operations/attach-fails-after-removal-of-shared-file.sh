#!/bin/sh
# Bug A12.
# Both ranks have the removed file open for writing.
exec "$(dirname "$0")/attach-fails-after-childs-removal.py" writers
