"""Prints what a node's HTTP port answers to its own host and to another. It needs a network namespace."""

import http.client
import ssl
import subprocess
import sys
from pathlib import Path

from faults.cluster import Cluster, wait_for

OWN, OTHER = "10.202.0.1", "10.202.0.2"


def status_code(source: str, tls: bool) -> int:
    # The certificate is checked where Prometheus scrapes.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    connection = (http.client.HTTPSConnection(OWN, 7423, source_address=(source, 0), context=context) if tls
                  else http.client.HTTPConnection(OWN, 7423, source_address=(source, 0)))
    connection.request("GET", "/")
    return connection.getresponse().status


def main(folder: Path) -> None:
    subprocess.run(["ip", "-batch", "-"], text=True, check=True,
                   input=f"address add {OWN}/32 dev lo\naddress add {OTHER}/32 dev lo\n")
    cluster = Cluster(folder)
    cluster.run("init", folder, "--hosts", ",".join(f"{OWN}:{7420 + 10 * node}" for node in range(4)),
                "--folder", folder, "--capacity", "64MiB", "--archive", folder / "archive")
    (folder / "logs").mkdir()
    try:
        cluster.start_node(0)
        wait_for("the node", lambda: '"start"' in (folder / "logs" / "node-0.log").read_text())
        print(status_code(OWN, False), status_code(OTHER, False), status_code(OTHER, True))
    finally:
        cluster.close()


if __name__ == "__main__":
    main(Path(sys.argv[1]))
