#!/usr/bin/env bash
# Installs the wheel with pip, checks its types, and runs tests/python and the example against it.
set -euo pipefail
export PYTHONDONTWRITEBYTECODE=1

/usr/bin/python3 -m venv --system-site-packages --without-pip env
PATH=$PWD/env/bin:$PATH
python -m pip install --no-index --find-links "${CAIRN_BUILD:-$SOURCE/build}" cairn
cp -r "$SOURCE/tests/python" "$SOURCE"/examples/{minimal,background}.py .

echo "== The wheel takes nothing but the C runtime from the host"
if ldd env/lib/*/site-packages/cairn/_native.*.so | grep '=>' |
  grep -vE "=> $PWD/env/|^\s+lib(c|m|dl|rt|pthread|resolv|gcc_s)\.so"; then
  exit 1
fi

echo "== The example saves and restarts"
python minimal.py
cairn mark heat 2 unfit
cairn mark heat 3 unfit
python minimal.py | grep -xF 'step 2: [0.25 0.5  0.25]'
python background.py | grep -xF 'saved step 3'

echo "== A user's mypy sees the types, and the stubs match the compiled module"
python -m mypy --strict minimal.py background.py
python -m mypy.stubtest --allowlist python/stubtest-allowlist.txt cairn._native

python -m pytest python -n 3 --dist loadfile
