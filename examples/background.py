"""Saves each step while it computes the next, and goes on if one fails. See docs/guides/background.md."""

import sys

import numpy as np

import cairn

with cairn.connect() as store:
    run = store.run("background-python")
    if version := run.restart():
        step, heat = version.info.step or 0, version.get("heat")
    else:
        step, heat = 0, np.eye(256)

    last: cairn.Commit | None = None
    for step in range(step + 1, step + 4):
        heat = (heat + np.roll(heat, 1, axis=0)) / 2
        if last and (why := last.failure()):
            print("not saved:", why, file=sys.stderr)
        last = None
        try:
            with run.begin_next(step=step) as tx:
                tx.put("heat", heat)
                last = tx.commit_async()
        except cairn.Refused:  # As when another job has taken the run.
            raise
        except cairn.Error as error:
            print("not saved:", error, file=sys.stderr)

    if last is None:
        sys.exit(1)
    last.wait()  # No later checkpoint can make up for this one.
    print("saved step", step)
