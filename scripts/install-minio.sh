#!/usr/bin/env bash
# Prints the path of a MinIO server for the archive tests, installing conda-forge's if need be.
# Debian has no MinIO package. Without micromamba it prints nothing, and those tests are skipped.
set -euo pipefail

prefix=$(realpath "$(dirname "$0")/..")/build-minio
if [[ -n ${CAIRN_MINIO:-} ]]; then
  echo "$CAIRN_MINIO"
elif [[ -x $prefix/bin/minio ]]; then
  echo "$prefix/bin/minio"
elif command -v minio >/dev/null; then
  command -v minio
elif command -v micromamba >/dev/null; then
  micromamba create -qy -p "$prefix" --override-channels -c conda-forge minio-server >&2
  echo "$prefix/bin/minio"
fi
