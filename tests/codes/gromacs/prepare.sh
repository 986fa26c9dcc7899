#!/bin/sh
set -e
printf '#include "oplsaa.ff/forcefield.itp"\n#include "oplsaa.ff/spce.itp"\n[ system ]\nwater\n[ molecules ]\n' >topol.top
gmx_d solvate -cs spc216 -box 4 -o conf.gro -p topol.top
gmx_d grompp
