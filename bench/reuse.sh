#!/usr/bin/env bash
# What the option `reuse` gains and costs, for one rank with the lab's 55 MB/s. capped.sh has the settings. It needs the
# Python package.
#
#   bench/reuse.sh NEW_FOLDER MESH_FOLDER
set -euo pipefail
: "${NODES:=16}" "${RANK_MB:=200}" "${TLS:=on}" "${ARCHIVE:=0}" "${LINK:=$((55000000 / NODES))}" "${CAPACITY:=128MB}"
# shellcheck source=bench/capped.sh
source "$(dirname "$0")/capped.sh"

python3 - "$1" "$RANK_MB" <<'PYTHON'
import itertools, pathlib, sys, time
import numpy as np
import cairn

boxes = []
for file in itertools.cycle(sorted(pathlib.Path(sys.argv[1]).glob("*.npy"))):
    boxes.append(np.load(file))
    if sum(box.nbytes for box in boxes) >= int(sys.argv[2]) * 1e6:
        break
blocks = {str(i): box for i, box in enumerate(boxes)}
store = cairn.connect(effort="fast")
for name, reuse, changing in (("off", 0, boxes), ("none-unchanged", 9, boxes), ("half-unchanged", 9, boxes[::2]),
                              ("all-unchanged", 9, [])):
    run, times = store.run(name), []
    for _ in range(4):
        for box in changing:
            box *= 2
        began = np.array([time.perf_counter(), time.process_time()])
        with run.begin_next(reuse=reuse) as tx:
            tx.put_many(blocks)
        times.append([time.perf_counter(), time.process_time()] - began)
        run.persist(tx.id)
    wrong = sum(not np.array_equal(blocks[key], box) for key, box in run.open().get_many(list(blocks)).items())
    print("{}: stall {:.3f} s, CPU {:.3f} s;".format(name, *np.median(times[1:], axis=0)),
          f"stored {tx.stats().stored_bytes / 1e6:.1f} MB; wrong blocks {wrong}")
PYTHON
