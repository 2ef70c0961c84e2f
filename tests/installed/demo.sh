#!/usr/bin/env bash
# What `make demo` runs, on the programs that it builds.
set -euo pipefail
CAIRN_BUILD=$PREFIX "$SOURCE/scripts/demo.sh"
