#!/usr/bin/env bash
# Installs the checkout's last commit as a user would from a git URL, with pip's build isolation and no index.
set -euo pipefail

/usr/bin/python3 -m venv --system-site-packages --without-pip env
python=$PWD/env/bin/python

echo "== A missing compiler is named, with the packages to install"
mkdir empty
if PATH=$PWD/empty "$python" -m pip install --no-index --no-cache-dir "$SOURCE" >missing.log 2>&1; then
  exit 1
fi
grep 'the PATH has no clang-19' missing.log
grep 'apt-get install --no-remove clang-19 .* pybind11-dev' missing.log

echo "== It builds and works"
CMAKE_BUILD_PARALLEL_LEVEL=$(($(nproc) / 4 + 2)) "$python" -m pip install --no-index --no-cache-dir "git+file://$SOURCE"
"$python" - <<'END'
import cairn
run = cairn.connect().run("python-from-git")
with run.begin(1) as tx:
    tx.put("key", [1, 2, 3])
assert run.open(1)["key"][1:].tolist() == [2, 3]
END
