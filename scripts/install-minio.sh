#!/usr/bin/env bash
# Prints the path of a MinIO server for the archive tests, installing conda-forge's if need be.
# Debian has no MinIO package. Without micromamba it prints nothing, and those tests are skipped.
set -euo pipefail

[[ -z ${CAIRN_MINIO:-} ]] || exec echo "$CAIRN_MINIO"
! command -v minio || exit 0
prefix=$("$(dirname "$0")/conda-prefix.sh" minio minio-server)
echo "${prefix:+$prefix/bin/minio}"
