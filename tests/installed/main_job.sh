#!/usr/bin/env bash
# The main job, from the installed program.
set -euo pipefail
cairn bench --ranks 4 --bytes 16MiB --versions 3 --json | grep '"wrong_bytes":0'
