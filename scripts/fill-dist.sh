#!/usr/bin/env bash
# Fills dist/ from what was built and from the system, so that it works on a system with no further packages.
set -euo pipefail
cd "$(dirname "$0")/.."
built=${CARGO_TARGET_DIR:-target}/release
# The Fortran libraries need this very glibc, and would be too old for programs that were built on a later system.
runtime=lib/glibc-$(getconf GNU_LIBC_VERSION | cut -d ' ' -f 2)
mkdir -p dist/bin dist/include dist/share "dist/$runtime"

# put FROM TO [COMMAND]: replaces by rename, because a running program must keep the file that it has mapped.
put() {
  local from=$1 to=dist/$2
  [[ -e $to && ! $from -nt $to && ! $from -ot $to ]] && return
  cp --dereference --preserve=mode "$from" "$to.$$"
  [[ -z ${3-} ]] || "$3" "$to.$$" || { rm "$to.$$"; exit 1; }
  touch --reference="$from" "$to.$$"
  mv -f "$to.$$" "$to"
}

portable() { put "$1" "$2" scripts/lower-glibc.py; }

# renamed FROM SONAME
renamed() { soname=$2 put "$1" "lib/$2" set_soname; }
set_soname() { scripts/lower-glibc.py "$1" && patchelf --set-soname "$soname" "$1"; }

# linker_script NAME LIBRARIES
linker_script() { echo "INPUT($2)" >"dist/lib/$1.$$" && mv -f "dist/lib/$1.$$" "dist/lib/$1"; }

# MPICH 4.0's mpif.h lacks these, so their results would be cut to 32 bits. The lines suit both forms of source.
declare_address_arithmetic() {
  for call in {P,}MPI_AINT_{ADD,DIFF}; do printf '       INTEGER*8 %s\n       EXTERNAL %s\n' "$call" "$call"; done >>"$1"
}

link() { [[ -L dist/$2 ]] || ln -s "$1" "dist/$2"; }

portable "$built/holdfast" bin/holdfast
put "$built/holdfast-restore" bin/holdfast-restore
portable "$built/libholdfast_retry.so" lib/libholdfast_retry.so
portable "$built/holdfast-names" lib/holdfast-names
portable build/ocean bin/ocean
# Our own build is static. A link leads to Debian's, which is not.
if [[ -L build/etcd ]]; then portable build/etcd bin/etcd; else put build/etcd bin/etcd; fi

for file in deploy/systemd/holdfast-*; do put "$file" "share/${file##*/}"; done

# Debian names MPICH's libraries libmpich*, and everyone else libmpi*.
portable "$built/libmpi.so" lib/libmpich.so.12
portable "$(gcc -print-file-name=libmpichcxx.so.12)" lib/libmpichcxx.so.12
renamed "$(gcc -print-file-name=libmpichfort.so.12)" libmpichfort_stock.so.12
# Every Debian has libstdc++ and libgcc_s, since apt needs them.
rm -f "dist/$runtime"/{libstdc++.so.6,libgcc_s.so.1}
for library in libgfortran.so.5 libquadmath.so.0; do
  put "$(gcc -print-file-name=$library)" "$runtime/$library"
done
# The linker wants the names without a number, and mpi4py would take another MPI's libmpi.so if we had none.
for name in "" cxx; do link "libmpich$name.so.12" "lib/libmpich$name.so"; done
for name in "" cxx; do link "libmpich$name.so.12" "lib/libmpi$name.so"; done
linker_script libmpichfort.so 'libmpichfort.so.12 libmpichfort_stock.so.12'
linker_script libmpifort.so 'libmpifort.so.12 libmpichfort.so.12 libmpichfort_stock.so.12'

# One layer gives both other interfaces, and takes its own from its name.
for layer in libmpi_abi.so.1 libmpi.so.40; do renamed "$built/libmpi_abi.so" $layer; done
link libmpi_abi.so.1 lib/libmpi_abi.so

# The usual MPI commands, and MPICH's headers and Fortran modules for the compilers among them.
portable "$built/mpiexec" bin/mpiexec
link mpiexec bin/mpirun
for name in mpicc mpicxx mpic++ mpifort mpif90 mpif77; do put scripts/commands/mpicc "bin/$name"; done
for header in "/usr/include/$(gcc -print-multiarch)"/mpich/*; do
  name=${header##*/}
  case $name in
    mpi_f08.mod) put "$header" include/mpi_f08_stock.mod ;;
    mpif.h) put "$header" include/mpif.h declare_address_arithmetic ;;
    *) put "$header" "include/$name" ;;
  esac
done

scripts/link-bindings.py dist/lib
