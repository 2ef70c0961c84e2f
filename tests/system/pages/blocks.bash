# What a page's stage can do with a block. Each call names the block by a phrase that no other on the page has.
set -Eeuo pipefail
trap 'echo "${BASH_SOURCE[0]}:$LINENO: exit $? from: $BASH_COMMAND" >&2' ERR

# Prints the path of a file with the block's text.
file_of() {
  local found
  mapfile -t found < <(grep -lF -e "$1" "$BLOCKS"/[0-9]*)
  ((${#found[@]} == 1)) || { echo "${#found[@]} blocks have the phrase: $1" >&2 && return 1; }
  touch "$BLOCKS/used-${found[0]##*/}"
  echo "${found[0]}"
}

# block PHRASE runs it in this shell, as a user who pastes it would. Any command that fails ends the test.
block() {
  local file
  file=$(file_of "$1")
  # shellcheck disable=SC1090
  source "$file"
}

# submit PHRASE [FLAG...] runs it as a batch job of four tasks, and waits for its success.
submit() {
  local file
  file=$(file_of "$1")
  sbatch --quiet --ntasks 4 --output job.out "${@:2}" "$file"
  await_jobs
}

await_jobs() {
  while [[ $(squeue --noheader) ]]; do sleep 0.2; done
  [[ $(squeue --noheader --states all --format %T | sort -u) == COMPLETED ]] || { cat ./*.out >&2 && return 1; }
}

# compile PHRASE DECLARATIONS checks C++ statements, after any function that opens the block, against the headers.
compile() {
  local file definitions=0
  file=$(file_of "$1")
  ! grep -q '^void ' "$file" || definitions=$(sed -n '/^}$/{=;q}' "$file")
  {
    printf '#include <%s>\n' cairn/cairn.hpp cairn/mpi.hpp iostream
    echo "extern cairn::Run run; extern cairn::Participant me; extern std::uint64_t step; $2"
    head -n "$definitions" "$file"
    echo "void example() {"
    tail -n "+$((definitions + 1))" "$file"
    echo "}"
  } | mpicxx.openmpi -std=c++20 -fsyntax-only -DOMPI_SKIP_MPICXX -I "$SOURCE/include" -x c++ -
}

# elsewhere PHRASE FILE: that test of tests/installed takes the block from the page, as it needs an installation.
elsewhere() {
  file_of "$1" >/dev/null
  grep -qF -e "$1" "$SOURCE/tests/installed/$2"
}

# not_run PHRASE REASON
not_run() {
  file_of "$1" >/dev/null
  echo "NOT RUN: $1: $2"
}

# program NAME makes ./NAME from a script on standard input.
program() {
  { echo '#!/bin/bash' && echo 'set -eu' && cat; } >"$1"
  chmod +x "$1"
}

# same ACTUAL EXPECTED
same() { [[ $1 == "$2" ]] || { echo "expected '$2', and got '$1'" >&2 && return 1; }; }

# column_of RUN FIELD prints that field of each version.
column_of() {
  cairn ls "$1" --json | /usr/bin/python3 -c \
    'import json, sys; print(*(version[sys.argv[1]] for version in json.load(sys.stdin)))' "$2"
}

# save_steps RUN STEP... saves the folder state/, whose file `step` has the step, as one job that is over.
save_steps() {
  mkdir -p state
  # shellcheck disable=SC2016
  bash -ec 'for step in "${@:2}"; do
      echo "$step" >state/step && cairn save "$1" next state --step "$step" --job earlier
    done' - "$@"
  cairn persist "$1" newest
}
