"""Plots one version of a p4est_advection run, and one cell's history, while the solver goes on writing.

    mpirun -n 4 p4est_advection blob --steps 2000 --every 4 &
    python plot.py blob 180 blob.png
"""

import argparse
import sys
from typing import Any

import numpy as np
from matplotlib.collections import PatchCollection  # type: ignore[import]
from matplotlib.figure import Figure  # type: ignore[import]
from matplotlib.patches import Rectangle  # type: ignore[import]
from numpy.typing import NDArray

import cairn

MARK = "#00b8d4"


def levels_of(version: cairn.Version) -> dict[int, cairn.Array]:
    """Level L has 2^L cells a side, and covers only the places where the mesh is exactly that fine."""
    return {int(info.name.split("/")[1]): version.array(info.name) for info in version.arrays("level/")}


def read_slice(levels: dict[int, cairn.Array]) -> NDArray[Any]:
    """The density at the resolution of the finest level."""
    side = 2 ** max(levels)
    density = np.zeros((side, side))
    for level, array in levels.items():
        cells = array[0:2 ** level, 0:2 ** level]  # Masked where another level has the cells.
        density += cells.filled(0).repeat(side >> level, 0).repeat(side >> level, 1)
    return density


def read_history(run: cairn.Run, last: cairn.Version, point: list[float]) -> dict[int, float]:
    """The density at a point by step, from whichever level had it then."""
    history = {}
    for level in range(int(last.info.attributes["finest_level"]) + 1):
        cell = [int(coordinate * 2 ** level) for coordinate in point]
        try:
            samples = run.history(f"level/{level}/density", cell, last=last.id)
        except cairn.NotFound:  # No version has had this level.
            continue
        for sample in samples:
            if sample.value is not None and sample.version.step is not None and not sample.version.unfit:
                history[sample.version.step] = sample.value
    return dict(sorted(history.items()))


def draw(step: int, levels: dict[int, cairn.Array], density: NDArray[Any], point: list[float],
         history: dict[int, float]) -> Figure:
    figure = Figure(figsize=(8.6, 3.5), layout="constrained")
    field, curve = figure.subplots(1, 2, width_ratios=[1, 1.15], gridspec_kw={"wspace": 0.1})
    image = field.imshow(density.T, origin="lower", extent=(0, 1, 0, 1), cmap="magma")
    boxes = [Rectangle(np.divide(box.start, 2 ** level), *np.divide(box.count, 2 ** level))
             for level, array in levels.items() for box in array.boxes()]
    field.add_collection(PatchCollection(boxes, facecolor="none", edgecolor="#ffffff60", linewidth=0.3))
    field.plot(*point, "o", color=MARK, markeredgecolor="white")
    field.set(title=f"Step {step}: density and boxes", xticks=[0, 0.5, 1], yticks=[0, 0.5, 1])
    figure.colorbar(image, shrink=0.9).outline.set_visible(False)

    curve.plot(history.keys(), history.values(), ".-", color=MARK, markersize=4)
    curve.fill_between(history.keys(), list(history.values()), color=MARK, alpha=0.12, linewidth=0)
    curve.set(title="The marked cell in every version", xlabel="step", xlim=(0, None))
    curve.spines[["top", "right"]].set_visible(False)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("run")
    parser.add_argument("step", type=int, help="waits for the first fit version from this step on")
    parser.add_argument("picture", help="the file to write")
    parser.add_argument("--point", nargs=2, type=float, default=[0.5, 0.42], help="from 0 to 1")
    options = parser.parse_args()

    run = cairn.connect().run(options.run)
    for version in run.follow(timeout=600):
        info = version.info
        if (step := info.step or 0) >= options.step and not info.unfit and not info.abandoned:
            break
    else:
        sys.exit(f"{run.name} saved nothing for ten minutes, and did not reach step {options.step}")
    levels = levels_of(version)
    density = read_slice(levels)
    history = read_history(run, version, options.point)
    draw(step, levels, density, options.point, history).savefig(options.picture, dpi=110)
    print(f"plotted step {step}: mass {density.mean():.12f}, {len(history)} samples; "
          f"the run is now at step {run.open().info.step}")


if __name__ == "__main__":
    main()
