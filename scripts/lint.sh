#!/usr/bin/env bash
# The quick checks of every source file. Reports all that fail. `make lint` runs this and tidy.py.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
failed=()

# check PATTERNS COMMAND... runs the command on the files that match.
check() {
  local patterns
  read -ra patterns <<<"$1"
  shift
  echo "== $1"
  git ls-files -z -- "${patterns[@]}" | xargs -0 "$@" || failed+=("$1")
}

check '*.cpp *.hpp *.c *.h' clang-format-19 --dry-run --Werror
check 'src/*.cpp src/*.hpp' scripts/check-layers.py
# The known bugs' scripts are terse, and share their helpers by wildcard.
check '*.py :!tests/known_bugs/scripts' /usr/bin/flake8 --max-line-length 110
check 'tests/known_bugs/scripts' /usr/bin/flake8 --extend-ignore E12,E2,E3,E4,E5,E7,F401,F403,F405
MYPYPATH=tools check '*.py :!tests/known_bugs/scripts' /usr/bin/mypy --strict
check '*.sh .ci/run' shellcheck -x
check '*.md' scripts/check-links.py

if ((${#failed[@]} > 0)); then
  echo "Failed: ${failed[*]}" >&2
  exit 1
fi
