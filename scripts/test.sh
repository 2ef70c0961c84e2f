#!/usr/bin/env bash
# Runs the unit tests, the system tests, those of the installation and those of the known bugs, given the
# cores and the preset. Run it as `make test`.
set -euo pipefail
cd "$(dirname "$0")/.."
cores=$1 preset=$2

CAIRN_MINIO=$(scripts/install-minio.sh)
export CAIRN_MINIO
[[ -n $CAIRN_MINIO ]] || export GTEST_FILTER='-*Minio*:RealS3.*'

ctest --test-dir "$CAIRN_BUILD" -j "$cores" --output-on-failure --no-tests=error
# A system test runs a whole cluster, so each gets two cores.
/usr/bin/python3 -m pytest tests/system -n $(((cores + 1) / 2))
# Other compilers and languages cannot load a library that needs a sanitizer's runtime.
if [[ $preset == release ]]; then
  scripts/check-install.sh
  # These need the wheel, which that has built. They mostly wait.
  /usr/bin/python3 -m pytest tests/known_bugs -n $(((cores + 1) / 2))
fi

if [[ -z $CAIRN_MINIO ]]; then
  echo "NOTE: the archive tests against a real MinIO were skipped, as Debian has no package of it."
  echo "      To run them, install micromamba, or set CAIRN_MINIO to a minio program."
fi
