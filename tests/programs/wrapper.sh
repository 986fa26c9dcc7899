#!/bin/sh
# Starts its arguments as job scripts do, with files used before, around and after them.
set -e
mkdir -p "notes/$PMI_RANK"
cd "notes/$PMI_RANK"
echo before >> diary
cp ../../input copy
cd ../..
if [ "$PMI_RANK" = 0 ]; then
    cat | "$@" | tee -a notes/0/printed
else
    { echo first; "$@" 2>&1; echo last; } > "notes/$PMI_RANK/printed"
fi
echo after >> "notes/$PMI_RANK/diary"
mv "notes/$PMI_RANK/copy" "notes/$PMI_RANK/moved"
