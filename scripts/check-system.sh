#!/usr/bin/env bash
# Run by `make portability-check` inside another system's root, with the repository at /src: installs the wheel, builds
# programs with that system's compilers, and runs them under faults.
set -euxo pipefail
cd "$(mktemp -d)"
python3 -m venv environment
environment/bin/pip install --quiet --no-index --find-links /src/build/wheels holdfast-mpi mpi4py numpy
export PATH=$PWD/environment/bin:$PATH OMP_NUM_THREADS=2 OMP_WAIT_POLICY=passive
mkdir work && cd work

holdfast doctor
python -c 'from mpi4py import MPI; assert "Holdfast" in MPI.Get_library_version()'

mpifort -O2 -o ../diffusion /src/examples/fortran/diffusion.f90
mpicc -O2 -fopenmp -o ../life /src/examples/openmp/life.c
mpicc -O2 -o ../files /src/tests/programs/files.c
seq 0 99999 >input
for program in ../diffusion "../life 3000" "../files 150" "python /src/examples/python/waves.py 3000"; do
  holdfast check -n 3 $program <input
done

# With etcd and encrypted links, as in a real pool.
ocean="ocean --profile small --steps 300"
holdfast run -n 4 $ocean >calm
holdfast chaos -n 4 --faults destroy,reboot,isolate,drain,power-cut --every 500ms --checkpoint-every 300ms $ocean >rough
cmp calm rough
