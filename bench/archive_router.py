#!/usr/bin/python3
"""Makes object services on several machines look like one, where one machine's link would be the limit.

Each buffer node runs a router on its loopback. An object lies on the service that its name picks. Listings
and batches of deletions go to all. Requests pass unchanged, so the services check their signatures.
Like any proxy, it takes megabytes of each upload long before a service does.
"""

import argparse
import hashlib
from collections.abc import Callable, Iterable, Iterator
from http.client import HTTPConnection, HTTPResponse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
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


def pieces(read: Callable[[int], bytes], size: int) -> Iterator[bytes]:
    return (read(min(PIECE_BYTES, size - at)) for at in range(0, size, PIECE_BYTES))


class Router(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    services: list[str]

    def setup(self) -> None:
        super().setup()
        self.links = [HTTPConnection(service) for service in self.services]

    def body(self) -> Iterator[bytes]:
        return pieces(self.rfile.read, int(self.headers.get("content-length", 0)))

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
        self.wfile.writelines(pieces(reply.read, reply.length or 0))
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
    parser.add_argument("port", type=int, help="0 for any")
    parser.add_argument("services", nargs="+", metavar="HOST:PORT")
    options = parser.parse_args()
    Router.services = options.services
    server = Server(("127.0.0.1", options.port), Router)
    print(f"listening on 127.0.0.1:{server.server_port}", flush=True)
    server.serve_forever()


if __name__ == "__main__":
    main()
