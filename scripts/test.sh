#!/usr/bin/env bash
# Runs the unit tests, the system tests and those of the installation, given the
# cores, the number of system tests to run at once, and the preset. Run it as `make test`.
# UNIT_JOBS=N runs only so many programs of unit tests at once.
set -euo pipefail
cd "$(dirname "$0")/.."
cores=$1 workers=$2 preset=$3

CAIRN_MINIO=$(scripts/install-minio.sh)
export CAIRN_MINIO
[[ -n $CAIRN_MINIO ]] || export GTEST_FILTER='-*Minio*:RealS3.*'
export TSAN_OPTIONS="suppressions='$PWD/tests/tsan.supp'"

suite() {
  local TIMEFORMAT="time    $1: %0R s, %0U + %0S core-seconds"
  shift
  time "$@"
}

logs=$(mktemp -d)
trap 'rm -r "$logs"' EXIT

# These suites mostly wait, so with enough cores the system tests run meanwhile.
beside() {
  { "$@" >"$logs/$2.log" 2>&1 || echo "$2 (exit $?)" >>"$logs/failed"; } &
  ((cores >= 8)) || wait
}

beside suite unit ctest --test-dir "$CAIRN_BUILD" -j "${UNIT_JOBS:-$cores}" --output-on-failure \
  --no-tests=error --timeout 1200
# Other compilers and languages cannot load a library that needs a sanitizer's runtime.
[[ $preset != release ]] || beside suite installed scripts/check-install.sh
suite system /usr/bin/python3 -m pytest tests/system -n "$workers" --dist loadgroup \
  --times="$CAIRN_BUILD/system-times.txt" || echo "system (exit $?)" >>"$logs/failed"
wait
cat "$logs"/*.log

if [[ -z $CAIRN_MINIO ]]; then
  echo "NOTE: the archive tests against a real MinIO were skipped, as Debian has no package of it."
  echo "      To run them, install micromamba, or set CAIRN_MINIO to a minio program."
fi
if [[ -e $logs/failed ]]; then
  echo "These suites FAILED, as shown above: $(xargs <"$logs/failed")" >&2
  exit 1
fi
