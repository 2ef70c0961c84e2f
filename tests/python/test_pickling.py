"""Handles go to other processes."""

import multiprocessing
import operator
import os
import pickle
import tomllib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

import cairn

from .support import assert_same


def saved(run: cairn.Run) -> cairn.Version:
    with run.begin(1) as tx:
        tx.put("u", np.arange(6.0))
        tx.put_box("u", (0,), np.arange(6.0))
    return run.open(1)


def test_a_pickle_holds_no_secret_and_needs_no_variable(store: cairn.Store, run: cairn.Run,
                                                        monkeypatch: pytest.MonkeyPatch) -> None:
    version = saved(run)
    text = pickle.dumps((store, run, version, version["u"], version.array("u")))
    assert tomllib.loads(Path(os.environ["CAIRN_CONFIG"]).read_text())["secret"].encode() not in text
    store.close()
    monkeypatch.delenv("CAIRN_CONFIG")
    for _ in range(2):  # Closing one copy leaves the others alone.
        store, run, version, block, array = pickle.loads(text)
        assert run.name in store.runs() and run.newest() == 1 and version["u"][1] == 1
        version.close()
        run.close()
        store.close()
        assert block[2] == array[2] == 2


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_a_pool_reads_them(run: cairn.Run, start: str) -> None:
    version = saved(run)
    handles = pickle.loads(pickle.dumps([version["u"], version.array("u"), version.array("u").view()]))
    with ProcessPoolExecutor(1, multiprocessing.get_context(start)) as pool:
        for values in pool.map(operator.itemgetter(slice(1, 3)), handles):
            assert_same(values, np.array([1.0, 2.0]))


def test_another_version_of_the_same_id_is_not_taken_for_it(run: cairn.Run) -> None:
    version = saved(run)
    version._origin = replace(version._origin, identity=("an earlier job", 0, 0))
    pytest.raises(cairn.Lost, pickle.loads, pickle.dumps(version.array("u")))
