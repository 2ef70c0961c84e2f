#!/usr/bin/python3
"""Checks that each relative link and image in these Markdown files leads to a file, and to its heading."""

import re
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token


@cache
def tokens_of(page: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(page.read_text())


def anchors_of(page: Path) -> Iterator[str]:
    """The headings' anchors, as GitHub and GitLab spell them."""
    seen: Counter[str] = Counter()
    for opening, heading in zip(tokens_of(page), tokens_of(page)[1:]):
        if opening.type == "heading_open":
            text = "".join(part.content for part in heading.children or [])
            anchor = re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-")
            yield f"{anchor}-{seen[anchor]}" if seen[anchor] else anchor
            seen[anchor] += 1


def links_of(page: Path) -> Iterator[str]:
    for block in tokens_of(page):
        for part in block.children or []:
            if link := part.attrGet("href") or part.attrGet("src"):
                yield str(link)


def is_broken(page: Path, link: str) -> bool:
    url = urlsplit(link)
    if url.scheme:
        return False
    target = page.parent / unquote(url.path) if url.path else page
    if not url.fragment:
        return not target.exists()
    return not target.is_file() or unquote(url.fragment) not in anchors_of(target)


def main() -> int:
    pages = map(Path, sys.argv[1:])
    broken = [(page, link) for page in pages for link in links_of(page) if is_broken(page, link)]
    for page, link in broken:
        print(f"{page}: nothing is at {link}")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
