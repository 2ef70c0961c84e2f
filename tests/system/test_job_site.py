"""A chain of jobs under a real Slurm, on hosts that are network namespaces, by a user who is not root."""

import os
import subprocess
from pathlib import Path

import pytest
from exec_support import PROGRAMS, preloadable
from faults.cluster import BIN, Command
from jobs import jobs_in
from support import REFUSED

HERE = Path(__file__).parent
OPEN_MPI = {"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "self,tcp", "OMPI_MCA_mpi_yield_when_idle": "1",
            "OMPI_MCA_hwloc_base_binding_policy": "none", "OMPI_MCA_plm_rsh_agent": "false"}


@preloadable
@pytest.mark.skipif(os.geteuid() != 0, reason="it takes root to be two users")
def test_a_chain_meets_scancel_a_rival_a_hosts_death_and_a_time_limit(tmp_path: Path) -> None:
    (srv := tmp_path / "srv").mkdir()
    subprocess.run(["mpicc.openmpi", PROGRAMS / "view.c", "-o", srv / "program"], check=True)
    site = Command([str(HERE / "job_site.sh"), str(tmp_path), str(BIN.parent),
                    str(HERE / "job_site_chain.sh")], {"PATH": os.environ["PATH"], **OPEN_MPI})
    try:
        site.finish()
    finally:
        site.kill()
        said = {out.stem: out.read_text() for out in srv.glob("*.out")}
        print(*(f"--- {name}\n{text}" for name, text in said.items()), sep="\n")

    codes = {file.stem: int(file.read_text()) for file in srv.glob("*.code")}
    assert codes.pop("cancelled") > 128
    assert codes == {"first": 0, "rival": REFUSED, "death": 0, "limit": 143}
    assert "cairn:" not in said["first"] + said["cancelled"].replace("cairn: the first checkpoint", "")
    cancelled = (srv / "cancelled.id").read_text()
    assert (srv / "seen").read_text() == cancelled
    assert f"Slurm job {cancelled.strip()} of nobody on c2" in said["rival"]
    assert "restarted from step 30 on 5 ranks" in said["death"] and "cleanly" not in said["death"]
    assert "restarted from step 60 on 4 ranks" in said["death"] and "host c3" in said["death"]
    assert "last checkpoint" in said["limit"] and "TIME LIMIT" not in said["limit"]
    assert [folder.parent.name for folder in tmp_path.glob("c?/cairn-job.*")] == ["c3"]

    with jobs_in(tmp_path) as jobs:
        jobs.archive = str(srv / "melt")
        assert [one["step"] for one in jobs.versions("melt").values()] == [30, 60, 90]
        assert len(jobs.versions("ex")) == len(jobs.versions("sim")) == 1
        jobs.cairn("verify")
        jobs.archive = str(srv / "limit")
        assert list(jobs.versions()) == [1]
