#!/usr/bin/env bash
# The AMReX adapter, in one, two and three dimensions, and yt on what it saves.
set -euo pipefail

amrex=$("$SOURCE/scripts/install-amrex.sh")
if [[ -z $amrex ]]; then
  echo "There is no AMReX. Set CAIRN_AMREX to its prefix, or install micromamba."
  exit 77
fi

# The package's CMake files need a newer CMake than Debian's.
read -ra flags < <(pkg-config --cflags --libs cairn gtest)
check() {
  "${CXX:-g++}" -std=c++17 -Wall -Wextra -Werror -fopenmp -DAMREX_SPACEDIM="$1" -isystem "$amrex/include" \
    "$SOURCE"/tests/installed/amrex{,_plot}_test.cpp \
    "$amrex/lib/libamrex_$1d.so" -Wl,-rpath,"$amrex/lib" "${flags[@]}" -o "test-$1d"
  OMP_NUM_THREADS=1 "./test-$1d"
}
checks=()
for dimensions in 1 2 3; do
  check $dimensions &
  checks+=($!)
done
for one in "${checks[@]}"; do wait "$one"; done

echo "== The guide's example compiles"
{
  printf '#include <%s>\n' AMReX_AmrCore.H AMReX_Particles.H cairn/amrex.hpp cairn/amrex_particles.hpp
  echo 'struct Solver : amrex::AmrCore {'
  echo 'void example(cairn::Run run, std::uint64_t step, amrex::ParticleContainer<1, 1>& tracers) {'
  PYTHONPATH=$SOURCE/tools /usr/bin/python3 -Bc 'import sys, pathlib, faults.pages
print(faults.pages.block_with(pathlib.Path(sys.argv[1]), "cairn::amr::save_particles"))' "$SOURCE/docs/guides/amrex.md"
  echo '}};'
} | "${CXX:-g++}" -std=c++20 -fsyntax-only -fopenmp -DAMREX_SPACEDIM=3 -isystem "$amrex/include" "${flags[@]}" -x c++ -

export PYTHONDONTWRITEBYTECODE=1 MPLCONFIGDIR=$PWD XDG_CONFIG_HOME=$PWD OMP_NUM_THREADS=1
/usr/bin/python3 -m pip install --no-index --no-deps --target . --find-links "${CAIRN_BUILD:-$SOURCE/build}" cairn
cp "$SOURCE/tests/installed/amrex_yt.py" .
PYTHONPATH=$SOURCE/tools /usr/bin/python3 -m pytest amrex_yt.py
