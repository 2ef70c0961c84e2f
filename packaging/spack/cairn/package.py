"""Copy this folder into a repository of packages. Then, in a checkout:

    spack dev-build cairn@0.7.0
"""

import spack.package as spack  # type: ignore[import]
from spack_repo.builtin.build_systems.cmake import CMakePackage  # type: ignore[import]


class Cairn(CMakePackage):  # type: ignore[misc]
    """A checkpoint store for large parallel simulations."""

    has_code = False
    spack.version("0.7.0")

    spack.variant("fortran", default=True, description="Build the Fortran modules")

    spack.conflicts("%gcc@:13")
    spack.conflicts("%clang@:18")
    spack.requires("platform=linux")

    for tool in ("c", "cxx", "cmake@3.25:", "pkgconfig", "python@3.9:", "boost@1.74:", "cli11",
                 "nlohmann-json"):
        spack.depends_on(tool, type="build")
    spack.depends_on("fortran", type="build", when="+fortran")
    for library in ("openssl@3.1:", "curl@7.88: tls=openssl", "sqlite", "libfuse@3.12:", "isa-l", "zstd",
                    "xxhash", "utf8proc", "fmt@9:", "spdlog", "tomlplusplus", "pugixml", "prometheus-cpp"):
        spack.depends_on(library)

    def cmake_args(self) -> list[str]:
        return [self.define("CAIRN_TESTS", False), self.define("CAIRN_SYSTEM_TLS", True),
                self.define_from_variant("CAIRN_FORTRAN", "fortran")]
