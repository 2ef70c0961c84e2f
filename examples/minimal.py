"""Restarts if there is a checkpoint, saves three steps, and reads one row of each. Needs $CAIRN_CONFIG."""

import sys

import numpy as np

import cairn

with cairn.connect() as store:
    run = store.run("heat")
    if version := run.restart():
        step, heat = version.info.step or 0, version.get("heat")
    else:
        step, heat = 0, np.eye(256)

    last = step + 3
    for step in range(step + 1, last + 1):
        heat = (heat + np.roll(heat, 1, axis=0)) / 2
        try:
            with run.begin_next(step=step) as tx:  # Commits at the end, or aborts on an exception.
                tx.put("heat", heat)
            print(f"step {step}:", run.open(tx.id)["heat"][2, :3])
        except cairn.Error as error:
            # The next checkpoint makes up for this one, unless there is none or another job has the run.
            if step == last or isinstance(error, cairn.Refused):
                raise
            print("not saved:", error, file=sys.stderr)
