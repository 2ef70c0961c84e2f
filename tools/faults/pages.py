"""The blocks of code in the manual's pages, for tests that run them."""

import re
import textwrap
from pathlib import Path

FENCED = re.compile(r"^( *)```(\w*)\n(.*?)^\1```$", re.DOTALL | re.MULTILINE)
ONLY_SHOWN = ("text", "mermaid")


def blocks_of(page: Path) -> list[tuple[str, str]]:
    """Each one's language and text. Output and diagrams are left out."""
    text = page.read_text()
    found = FENCED.findall(text)
    assert 2 * len(found) == text.count("```"), f"{page} has a block that is not understood"
    return [(language, textwrap.dedent(code)) for _, language, code in found if language not in ONLY_SHOWN]


def block_with(page: Path, phrase: str) -> str:
    code, = (code for _, code in blocks_of(page) if phrase in code)
    return code
