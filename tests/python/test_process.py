"""The interpreter's exit, and fork."""

import subprocess
import sys
import textwrap

import pytest

import cairn

from .support import PATIENCE_S, script

DOOMED = "run.begin(1, cairn.Participant(0, 2, 'job'), deadline=0.2).commit_async()"


def test_exit_finishes_a_commit_and_aborts_the_rest(run: cairn.Run) -> None:
    script(run, """
        with run.begin(1) as tx:
            tx.put("key", np.arange(1 << 22), copy=False)
            tx.commit_async()
        unfinished = run.begin(2)
        unfinished.put("key", np.arange(1 << 22), copy=False)
        del tx, run
        """)
    assert run.open().get("key")[-1] == (1 << 22) - 1
    assert [info.state == "aborted" for info in run.versions()] == [False, True]


@pytest.mark.parametrize("code", [f"commit = {DOOMED}", DOOMED, f"{DOOMED}.ready(None)",
                                  f"with cairn.connect() as store: run = store.run(run.name); {DOOMED}"],
                         ids=["kept", "dropped", "only-ready", "closed"])
def test_exit_fails_for_a_commit_that_failed(run: cairn.Run, code: str) -> None:
    result = script(run, f"print('buffered')\n{code}", status=1)
    assert "nobody waited for the commit of version 1" in result.stderr and result.stdout == "buffered\n"


def test_exit_fails_for_a_commit_of_an_exit_handler(run: cairn.Run) -> None:
    script(run, f"import atexit; atexit.register(lambda: {DOOMED})", status=1)


@pytest.mark.parametrize("when", ["last = Last()", "import atexit; atexit.register(Last)"])
def test_a_last_save_as_the_interpreter_ends(run: cairn.Run, when: str) -> None:
    script(run, f"""
        class Last:
            def __del__(self, run=run, values=np.arange(9)):
                tx = run.begin(1)
                tx.put_many(dict(step=7, time=0.5, sizes=[1, 2.5]))
                tx.put("values", values, copy=False)
                tx.commit_async()
        {when}
        """)
    assert run.open(1).get("step") == 7


def test_a_commit_ends_before_the_exit_handlers(run: cairn.Run) -> None:
    code = f"import atexit; commit = {DOOMED}; atexit.register(lambda: print(commit.ready()))"
    assert script(run, code, status=1).stdout == "True\n"


def test_a_watchdog_can_end_an_exit_that_waits(run: cairn.Run) -> None:
    script(run, """
        import threading
        run.begin(1, cairn.Participant(0, 2, "job"), deadline=None).commit_async()
        threading.Thread(target=lambda: (threading.main_thread().join(), os._exit(9)), daemon=True).start()
        """, status=9)


def test_two_ranks_commit_when_no_thread_can_start(run: cairn.Run) -> None:
    script(run, """
        class Last:
            def __del__(self, run=run, ranks=[cairn.Participant(rank, 2, "job") for rank in range(2)]):
                for commit in [run.begin(1, me).commit_async() for me in ranks]:
                    commit.wait()
        last = Last()
        """)
    assert run.newest() == 1


def test_exit_keeps_the_programs_own_failure(run: cairn.Run) -> None:
    script(run, f"{DOOMED}; sys.exit(9)", status=9)


def test_a_failure_that_was_waited_for_is_the_programs_own(run: cairn.Run) -> None:
    result = script(run, f"""
        with cairn.connect() as store:
            run = store.run(run.name)
            commit = {DOOMED}
        for _ in range(2):
            try:
                commit.wait()
            except cairn.Aborted:
                print("aborted")
        """)
    assert (result.stdout, result.stderr) == ("aborted\n" * 2, "")


@pytest.mark.parametrize("waits", [False, True])
def test_a_forked_worker_fails_for_a_commit_that_failed(run: cairn.Run, waits: bool) -> None:
    result = script(run, f"""
        import contextlib, multiprocessing

        def work(name):
            print("buffered")
            run = cairn.connect().run(name)
            commit = {DOOMED}
            with contextlib.suppress(cairn.Aborted):
                {waits} and commit.wait()

        worker = multiprocessing.get_context("fork").Process(target=work, args=(run.name,))
        worker.start()
        worker.join()
        print(worker.exitcode)
        """)
    assert result.stdout.split() == ["buffered", "0" if waits else "1"]


WAYS_OUT = ["os._exit(0)", "os.execlp('true', 'true')"]


@pytest.mark.parametrize("ending", ["", "store.close()", *WAYS_OUT])
def test_every_ending_saves_a_commit_that_an_open_version_holds_up(run: cairn.Run, ending: str) -> None:
    script(run, f"""
        store = cairn.connect()
        run = store.run(run.name)
        early = run.begin(1, deadline=None)
        with run.begin(2) as tx:
            tx.put("key", np.arange(9), copy=False)
            tx.commit_async()
        {ending}
        """)
    assert run.open(2).get("key")[-1] == 8


@pytest.mark.parametrize("ending, status", [*zip(WAYS_OUT, [1, 0]), ("os._exit(9)", 9)])
def test_no_way_out_hides_a_failure(run: cairn.Run, ending: str, status: int) -> None:
    assert "a commit" in script(run, f"commit = {DOOMED}; {ending}", status=status).stderr


@pytest.mark.parametrize("ending", ["_exit(0)", ""])
def test_what_was_set_up_before_the_import_works_too(store: cairn.Store, run: cairn.Run, ending: str) -> None:
    subprocess.run([sys.executable, "-c", textwrap.dedent(f"""
        from os import _exit
        import atexit
        atexit.register(lambda: other.commit())
        import cairn
        other = cairn.connect().run("{run.name}-other").begin(1)
        ranks = [cairn.connect().run("{run.name}").begin(1, cairn.Participant(rank, 2, "job"))
                 for rank in range(2)]
        for rank, tx in enumerate(ranks):
            tx.put(str(rank), bytes(32 << 20), copy=False)
            tx.commit_async()
        {ending}
        """)], check=True, timeout=PATIENCE_S)
    assert run.newest() == 1
    assert store.run(f"{run.name}-other").newest() == (None if ending else 1)


def test_a_worker_that_a_daemon_thread_forked_lives_to_hear_of_a_failure(run: cairn.Run) -> None:
    script(run, f"""
        import multiprocessing

        def work(name):
            run = cairn.connect().run(name)
            commit = {DOOMED}
            commit.ready(None)
            time.sleep(0.3)
            return commit.failure()

        with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
            assert all(pool.map_async(work, [run.name, run.name + "-2"], 1).get(60))
        """)


def test_exit_while_daemon_threads_are_in_calls(run: cairn.Run) -> None:
    result = script(run, """
        import itertools, threading
        with run.begin(1) as tx:
            tx.put("key", np.arange(1 << 18))

        def forever(call):
            while True:
                call()

        def chunks():
            while True:
                time.sleep(0.001)
                yield b"x"

        class SlowExit:
            def __del__(self, sleep=time.sleep):
                sleep(0.3)

        slow = sys.modules["slow"] = SlowExit()
        del slow
        for call in (run.newest, lambda: run.wait_next(9), lambda: run.open(1).get("key"),
                     lambda: cairn.connect().runs(), lambda: run.begin(2).put_stream("key", chunks())):
            threading.Thread(target=forever, args=(call,), daemon=True).start()
        time.sleep(0.3)
        """)
    assert result.stderr == "" and run.newest() == 1


def test_a_child_leaves_its_parents_transaction_alone(run: cairn.Run) -> None:
    script(run, """
        with run.begin(1) as tx:
            tx.put("before", b"1")
            if (child := os.fork()) == 0:
                try:
                    tx.put("child", b"2")
                except cairn.Invalid as error:
                    sys.exit("fork" not in str(error))
                sys.exit(2)
            assert os.waitpid(child, 0)[1] == 0
            tx.put("after", b"3")
        """)
    assert list(run.open(1)) == ["after", "before"]


def test_a_child_keeps_no_connection_of_its_parent(run: cairn.Run) -> None:
    script(run, """
        def connections():
            links = {os.path.realpath(f"/proc/self/fd/{number}").rpartition("/")[2]
                     for number in os.listdir("/proc/self/fd")}
            return links & {f"socket:[{line.split()[9]}]" for line in open("/proc/net/tcp")}

        run.restart()
        before = connections()
        with run.begin(1) as tx:
            tx.put("key", b"1")
        assert before & connections()
        if os.fork() == 0:
            os._exit(len(before & connections()))
        assert os.wait()[1] == 0
        """)


def test_workers_connect_anew_while_the_parent_is_busy(run: cairn.Run) -> None:
    script(run, """
        import multiprocessing, threading
        with run.begin(1) as tx:
            tx.put("key", np.random.random(1 << 18))
        version, name, ended = run.open(1), run.name, threading.Event()

        def read():
            while not ended.is_set():
                version.get("key")

        def work(rank):
            with cairn.connect().run(name + "-workers").begin(1, cairn.Participant(rank, 8, "job")) as tx:
                tx.put(str(rank), cairn.connect().run(name).open(1).get("key"))
                tx.commit_async()

        threading.Thread(target=read).start()
        fork = multiprocessing.get_context("fork")
        workers = [fork.Process(target=work, args=(rank,)) for rank in range(8)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
        ended.set()
        assert np.array_equal(cairn.connect().run(name + "-workers").open(1).get("7"), version.get("key"))
        """)
