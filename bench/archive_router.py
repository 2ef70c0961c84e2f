#!/usr/bin/python3
"""Makes object services on several machines look like one, where one machine's link would be the limit.

Each buffer node runs a router on its loopback. An object lies on the service that its name picks. Listings
and batches of deletions go to all. Requests pass unchanged, so the services check their signatures.
A cap for each service would leave some idle, so one router keeps a cap for all. Small bodies pass it by.
"""

import argparse
import hashlib
import socket
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from http.client import HTTPConnection, HTTPResponse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from socketserver import StreamRequestHandler
from xml.etree.ElementTree import Element, SubElement, fromstring, tostring

PIECE_BYTES = 1 << 20


def name_of(entry: Element) -> str:
    return entry.findtext("Key") or entry.findtext("Prefix") or ""


def merged(texts: list[bytes]) -> bytes:
    """One page of a listing from each service's. It ends where the first of the unfinished ones does."""
    pages = [fromstring(text) for text in texts]
    tokens = filter(None, (page.findtext("NextContinuationToken") for page in pages))
    last = min((bytes.fromhex(token).decode() for token in tokens), default=None)
    entries = {name_of(entry): entry for page in pages for entry in page if name_of(entry)}
    result = Element("ListBucketResult")
    SubElement(result, "IsTruncated").text = "true" if last else "false"
    if last:
        SubElement(result, "NextContinuationToken").text = last.encode().hex()
    result.extend([entries[name] for name in sorted(entries) if not last or name <= last])
    return bytes(tostring(result))


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


class Cap(StreamRequestHandler):
    """Reads a count of bytes on each line, and answers when they may pass."""
    disable_nagle_algorithm = True
    rate = 0
    free_at = 0.0
    lock = threading.Lock()

    def handle(self) -> None:
        for line in self.rfile:
            with Cap.lock:
                now = time.monotonic()
                end = Cap.free_at = max(Cap.free_at, now) + (int(line) / Cap.rate if Cap.rate else 0)
            time.sleep(end - now)
            self.wfile.write(b".")


class Router(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    services: list[str]
    cap_address: tuple[str, int]

    def setup(self) -> None:
        super().setup()
        self.links = [HTTPConnection(service) for service in self.services]
        self.cap = socket.create_connection(self.cap_address)

    def pieces(self, read: Callable[[int], bytes], size: int) -> Iterator[bytes]:
        for at in range(0, size, PIECE_BYTES):
            piece = read(min(PIECE_BYTES, size - at))
            if size > PIECE_BYTES // 2:
                self.cap.sendall(b"%d\n" % len(piece))
                self.cap.recv(1)
            yield piece

    def body(self) -> Iterator[bytes]:
        return self.pieces(self.rfile.read, int(self.headers.get("content-length", 0)))

    def ask(self, link: HTTPConnection, body: Iterable[bytes]) -> None:
        link.putrequest(self.command, self.path, skip_host=True, skip_accept_encoding=True)
        for name, value in self.headers.items():
            link.putheader(name, value)
        link.endheaders(body)

    def begin_reply(self, reply: HTTPResponse, size: int | None = None) -> None:
        self.send_response_only(reply.status)
        for name, value in reply.getheaders():
            resized = size is not None and name.lower() == "content-length"
            self.send_header(name, str(size) if resized else value)
        self.end_headers()

    def ask_one(self, path: str) -> None:
        link = self.links[int(hashlib.sha256(path.encode()).hexdigest(), 16) % len(self.links)]
        self.ask(link, self.body())
        reply = link.getresponse()
        self.begin_reply(reply)
        self.wfile.writelines(self.pieces(reply.read, reply.length or 0))
        reply.close()

    def ask_all(self) -> None:
        body = list(self.body())
        for link in self.links:
            self.ask(link, body)
        answers = [(reply, reply.read()) for reply in (link.getresponse() for link in self.links)]
        worst, text = max(answers, key=lambda answer: answer[0].status)
        if self.command == "GET" and worst.status == 200:
            text = merged([page for _, page in answers])
        self.begin_reply(worst, len(text))
        self.wfile.write(text)

    def route(self) -> None:
        path = self.path.partition("?")[0]
        if "/" in path.strip("/"):
            self.ask_one(path)
        else:
            self.ask_all()
        for link in self.links:  # All routers' idle ones would be more than a service takes.
            link.close()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = route


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("port", type=int, help="the next one is the cap's, on the first service's host")
    parser.add_argument("services", nargs="+", metavar="HOST:PORT")
    parser.add_argument("--keep-cap", type=int, metavar="BYTES_PER_S", help="only on that host; 0 for none")
    options = parser.parse_args()
    Router.services = options.services
    Router.cap_address = options.services[0].partition(":")[0], options.port + 1
    if options.keep_cap is not None:
        Cap.rate = options.keep_cap
        threading.Thread(target=Server(Router.cap_address, Cap).serve_forever, daemon=True).start()
    Server(("127.0.0.1", options.port), Router).serve_forever()


if __name__ == "__main__":
    main()
