"""A process that is one of several is never taken for the only one."""

from typing import Any

import pytest

import cairn

from .support import script


def test_one_of_several_must_say_who_it_is(run: cairn.Run, monkeypatch: pytest.MonkeyPatch) -> None:
    for name, value in {"RANK": "0", "WORLD_SIZE": "4", "TORCHELASTIC_RUN_ID": "none"}.items():
        monkeypatch.setenv(name, value)
    call: Any
    for call in (lambda: run.begin(1), lambda: run.begin(1, cairn.Participant(job="job")), run.begin_next,
                 run.restart):
        pytest.raises(cairn.Invalid, call).match("WORLD_SIZE=4.*rank 0 of 1")
    run.begin(1, cairn.Participant(0, 1)).commit()
    assert run.newest() == 1


def test_an_mpi_program_without_a_launcher_is_alone(run: cairn.Run) -> None:
    script(run, """
        from mpi4py import MPI
        run.begin(1).commit()
        run.close()
        cairn.connect().run(run.name + "-world").begin(1, MPI.COMM_WORLD).commit()
        """)
    assert run.newest() == 1


def test_a_world_of_one_under_a_foreign_launcher_is_refused(run: cairn.Run) -> None:
    result = script(run, """
        from mpi4py import MPI
        try:
            run.begin(1, MPI.COMM_WORLD)
        except cairn.Invalid as error:
            print(error)
        """, ["env", "PMI_RANK=0", "PMI_SIZE=4"])
    assert "MPI_COMM_WORLD has one rank" in result.stdout
