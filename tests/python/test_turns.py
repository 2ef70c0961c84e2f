"""Ranks that outnumber their cores start in turn, and no holder of a turn can stop them."""

import cairn

from .support import MiB, mpirun, script


def test_holders_that_never_end_delay_only_one_read_of_a_restart(run: cairn.Run) -> None:
    script(run, """
        import contextlib, re, socket
        from concurrent.futures import ThreadPoolExecutor
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        with run.begin(1) as tx:
            tx.put("key", os.urandom(4 << 20))
        version = run.restart()

        def own_line():
            for number in os.listdir("/proc/self/fd"):
                with contextlib.suppress(OSError):
                    inode = os.stat(f"/proc/self/fd/{number}").st_ino
                    if name := lines.get(str(inode)):
                        return name

        line = None
        with ThreadPoolExecutor(1) as pool:
            while not line:
                read = pool.submit(version.read, "key")
                while not read.done() and not line:
                    with open("/proc/net/unix", errors="replace") as table:
                        lines = dict(re.findall(r"(\\d+) @(cairn/\\S+)/\\d+$", table.read(), re.M))
                    line = own_line()
        holders = [socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) for _ in range(8)]
        for place, holder in enumerate(holders):
            holder.bind(f"\\0{line}/{place}")
            holder.listen()

        def waits_of_a_read():
            version.read("key")
            count = 0
            for holder in holders:
                with contextlib.suppress(BlockingIOError):
                    while holder.accept():
                        count += 1
            return count

        assert waits_of_a_read() > 0
        assert waits_of_a_read() == 0
        """)


def test_crowded_ranks_may_meet_and_fork_between_puts(run: cairn.Run) -> None:
    script(run, """
        from mpi4py import MPI
        world = MPI.COMM_WORLD
        os.sched_setaffinity(0, [world.bcast(min(os.sched_getaffinity(0)))])
        with run.begin(1, world) as tx:
            for part in range(2):
                tx.put(f"{world.rank}/{part}", bytes([world.rank]) * 2**20)
                if (child := os.fork()) == 0:
                    os._exit(0)
                os.waitpid(child, 0)
                world.barrier()
        """, mpirun(4))
    assert all(run.open(1).read(f"{rank}/1") == bytes([rank]) * MiB for rank in range(4))
