#!/usr/bin/env bash
# Runs `cairn bench` on 16 nodes with capped links, and an archive that falls behind. capped.sh has the settings.
# The defaults hold two versions of 1.29 GB.
#
#   bench/backlog.sh NEW_FOLDER [FLAGS OF cairn bench]
set -euo pipefail
: "${NODES:=16}" "${CAPACITY:=240MiB}" "${ARCHIVE:=40000000}"
# shellcheck source=bench/capped.sh
source "$(dirname "$0")/capped.sh"

cairn bench --ranks 32 --bytes 1.29GB --versions 4 --period 10s --no-readers --no-restart --no-read-back "$@"
