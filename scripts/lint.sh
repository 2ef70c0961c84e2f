#!/usr/bin/env bash
# Checks the format and the lint of every source file, and reports all that fail. Run it as `make lint`.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
build=${CAIRN_BUILD:-build}
failed=()

# check PATTERNS COMMAND... runs the command on the files that match.
check() {
  local patterns
  read -ra patterns <<<"$1"
  shift
  echo "== $1"
  git ls-files -z -- "${patterns[@]}" | xargs -0 "$@" || failed+=("$1")
}

check '*.cpp *.hpp' clang-format-19 --dry-run --Werror
check '*.py' /usr/bin/flake8 --max-line-length 110
MYPYPATH=tools check '*.py' /usr/bin/mypy --strict
check '*.sh .ci/run' shellcheck

echo "== clang-tidy-19"
# Fuzz targets are built apart, so clang-tidy takes their flags from their neighbours.
git ls-files -z -- '*.cpp' | xargs -0 -n 1 -P "${JOBS:-$(nproc)}" clang-tidy-19 -p "$build" --quiet 2>&1 |
  sed '/^[0-9]* warnings\{0,1\} generated\.$/d' || failed+=(clang-tidy-19)

if ((${#failed[@]} > 0)); then
  echo "Failed: ${failed[*]}" >&2
  exit 1
fi
