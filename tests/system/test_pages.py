"""Each block of code in the README and the guides is taken from its page, and run.

pages/NAME.sh sets the stage for NAME.md, uses every block by a call of pages/blocks.bash, and checks what
came of it. It has a cluster, and a real Slurm if it or a block uses one."""

import contextlib
import re
from pathlib import Path

import pytest
from exec_support import ENVIRONMENT, preloadable
from faults.cluster import BIN, ROOT, Command
from faults.pages import blocks_of
from slurm import OPEN_MPI, running_slurm
from support import Start

STAGES = Path(__file__).with_name("pages")
TUTORIAL = ROOT / "docs/start/tutorial.md"
PAGES = {page.stem: page for pattern in ("README.md", "docs/guides/*.md", "docs/start/*.md")
         for page in sorted(ROOT.glob(pattern)) if page != TUTORIAL and blocks_of(page)}


def test_each_page_has_its_stage() -> None:
    assert sorted(stage.stem for stage in STAGES.glob("*.sh")) == sorted(PAGES)
    assert {language for language, _ in blocks_of(TUTORIAL)} == {"sh"}  # test_tutorial.py runs those.


@preloadable
@pytest.mark.parametrize("name", PAGES)
def test_a_pages_blocks_work(start: Start, tmp_path: Path, name: str) -> None:
    stage, blocks = STAGES / f"{name}.sh", tmp_path / "blocks"
    blocks.mkdir()
    for number, (language, code) in enumerate(blocks_of(PAGES[name])):
        (blocks / f"{number}.{language}").write_text(code)
    env = start("--nodes", 4, "--capacity", "256MiB").env | ENVIRONMENT | OPEN_MPI
    env |= {"PATH": f"{BIN}:{env['PATH']}", "SOURCE": str(ROOT), "BUILD": str(BIN.parent),
            "BLOCKS": str(blocks), "HOME": str(tmp_path / "work")}
    del env["OMPI_MCA_plm"]  # Slurm starts the ranks.
    del env["CAIRN_RANKS"]  # A reader has not set it.
    (tmp_path / "work").mkdir()

    with contextlib.ExitStack() as stack:
        if any(re.search("srun|sbatch|submit ", file.read_text()) for file in (stage, *blocks.iterdir())):
            env = stack.enter_context(running_slurm(env)).env
        Command(["bash", "-c", 'cd; source "$0"; source "$1"', str(STAGES / "blocks.bash"), str(stage)],
                env).finish()
    unused = [block.read_text() for block in blocks.glob("[0-9]*")
              if not block.with_name(f"used-{block.name}").exists()]
    assert not unused, f"{stage} neither runs these blocks, nor says why not"
