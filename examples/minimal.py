"""Restarts if there is a checkpoint, takes a step, saves it, and reads one row back. Needs $CAIRN_CONFIG."""

import numpy as np

import cairn

with cairn.connect() as store:
    run = store.run("heat")
    if version := run.restart():
        step, heat = version.id, version.get("heat")
    else:
        step, heat = 0, np.eye(256)

    step, heat = step + 1, (heat + np.roll(heat, 1, axis=0)) / 2
    with run.begin(step, step=step) as tx:  # Commits at the end, or aborts on an exception.
        tx.put("heat", heat)

    print(f"step {step}:", run.open(step)["heat"][2, :3])
