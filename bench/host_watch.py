#!/usr/bin/python3
"""Prints this host's counters ten times a second, as CSV for where.py, until it is stopped.

Run it on each host of a benchmark, ahead of the load: nice -n -15 host_watch.py node=PID > NAME.csv
"""

import argparse
import os
import time
from pathlib import Path

PERIOD_S = 0.1
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")


def lines(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def cores() -> dict[str, int]:
    """Milliseconds, over all cores. A virtual machine's stolen time went to its host's other tenants."""
    ticks = lines("/proc/stat")[0][1:9]
    user, nice, system, idle, disk, irq, soft, stolen = (int(count) * TICK_MS for count in ticks)
    return {"busy": user + nice + system + irq + soft, "idle": idle, "disk_wait": disk, "stolen": stolen}


def process_ms(pid: int) -> int:
    """Zero once the process has gone."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return (int(fields[11]) + int(fields[12])) * TICK_MS


def traffic(link: str, disk: str) -> dict[str, int]:
    card = next(line for line in lines("/proc/net/dev") if line[0] == link)
    drive = next(line for line in lines("/proc/diskstats") if line[2] == disk)
    names, values = (line for line in lines("/proc/net/snmp") if line[0] == "Tcp")
    tcp = dict(zip(names, values))
    return {"received": int(card[1]), "sent": int(card[9]), "disk_read": int(drive[5]) * 512,
            "disk_written": int(drive[9]) * 512, "disk_busy": int(drive[12]),
            "connects": int(tcp["ActiveOpens"]), "resent": int(tcp["RetransSegs"])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("processes", nargs="*", metavar="NAME=PID", help="whose CPU time to count apart")
    parser.add_argument("--link", required=True, help="as /proc/net/dev names it")
    parser.add_argument("--disk", required=True, help="as /proc/diskstats names it")
    options = parser.parse_args()
    watched = {name: int(pid) for name, pid in (one.split("=") for one in options.processes)}

    def sample() -> dict[str, int]:
        return {"ms": time.time_ns() // 1_000_000, **cores(), **traffic(options.link, options.disk),
                **{f"cpu_{name}": process_ms(pid) for name, pid in watched.items()}}

    print(*sample(), sep=",")
    while True:
        print(*sample().values(), sep=",", flush=True)
        time.sleep(PERIOD_S - time.time() % PERIOD_S)


if __name__ == "__main__":
    main()
