import os

from spack.package import *


class Holdfast(Package):
    """An MPI for long solvers on machines that come and go, with MPICH's binary interface."""

    # There is no release to download yet. This is what `make tarball` leaves, so install with --no-checksum.
    url = "file://" + os.environ.get("HOLDFAST_TARBALL", os.path.abspath("build/holdfast.tar.gz"))

    license("Apache-2.0")
    version("0.1.0", url=url)

    provides("mpi@:4.0")
    requires("platform=linux target=x86_64:")

    def install(self, spec, prefix):
        install_tree(".", prefix, symlinks=True)

    @property
    def libs(self):
        languages = {"cxx": "libmpichcxx", "fortran": "libmpichfort", "f77": "libmpichfort", "f90": "libmpichfort"}
        wanted = [languages[it] for it in self.spec.last_query.extra_parameters if it in languages]
        return find_libraries(wanted + ["libmpich"], root=self.prefix.lib)

    def setup_dependent_build_environment(self, env, dependent_spec):
        for ours, spacks in (("CC", "spack_cc"), ("CXX", "spack_cxx"), ("FC", "spack_fc")):
            compiler = getattr(dependent_spec.package.module, spacks, None)
            if compiler:
                env.set(f"MPICH_{ours}", compiler)

    def setup_dependent_package(self, module, dependent_spec):
        self.spec.mpicc = self.prefix.bin.mpicc
        self.spec.mpicxx = self.prefix.bin.mpicxx
        self.spec.mpifc = self.prefix.bin.mpifort
        self.spec.mpif77 = self.prefix.bin.mpif77
