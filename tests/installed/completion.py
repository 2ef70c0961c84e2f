#!/usr/bin/python3
"""Presses Tab in real shells that have loaded the installed completion, and reads every command's help."""

import os
import pty
import re
import select
import subprocess
import time
from pathlib import Path

SHARE = Path(os.environ["PREFIX"], "share")
SHELLS = {
    "bash": (["bash", "--norc", "-i"], f"source {SHARE}/bash-completion/completions/cairn"),
    "zsh": (["zsh", "-f", "-i"],
            f"bindkey -e; fpath=({SHARE}/zsh/site-functions $fpath); autoload compinit; compinit -u -D"),
    "fish": (["fish", "-i"], f"set -p fish_complete_path {SHARE}/fish/vendor_completions.d"),
}
ODD = "tab-odd $(touch pwned) 'a' \"b\" c:d=e"
# What is typed after "cairn ", and the last word that the command would then get.
CASES = {
    "resto\t": "restore",
    "exec tab-plain --end ren\t": "rename",
    "--timeout 5s sav\t": "save",
    "save --exc\t": "--exclude",
    "put tab-plain 9 --when-full r\t": "refuse",
    "put tab-plain 9 --when-full=r\t": "--when-full=refuse",
    "save tab-plain next . --history b\t": "branch",
    "ls tab-p\t": "tab-plain",
    "ls tab-o\t": ODD,
    "ls 'tab-o\t": ODD,
    "ls tab-odd\\ \t": ODD,
    "get tab-plain 4\t": "4711",
    "get tab-plain n\t": "newest",
    "put tab-plain 4\t": "4",
    "save tab-plain 9 --base 4\t": "4711",
    "get tab-plain newest le\td\t": "level/density",
    "restore tab-plain 4711 tr\t": "tree/",
    "ls --config absent.toml tab-p\t": "tab-p",
}


def cairn(*args: str) -> str:
    return subprocess.run(["cairn", *args], check=True, capture_output=True, text=True).stdout


def offers(*words: str) -> list[str]:
    return cairn("--complete", "words", *words).splitlines()[1:]


def check_help() -> None:
    """The completion knows each command and flag of the help, and the help's examples use only those."""
    commands = re.findall(r"^  (\w[\w-]*) {2,}\S", cairn("--help"), re.MULTILINE)
    assert offers("") == commands and "save" in commands, commands
    for command in commands:
        usage, _, examples = cairn(command, "--help").partition("Examples:")
        flags = re.findall(r"^  (?:-h,)?(--[\w-]+)", usage, re.MULTILINE)
        assert sorted(offers(command, "--")) == sorted(flags), command
        own = re.findall(rf"cairn {command}\b([^|;&)\n]*)", examples)
        assert own, f"cairn {command} --help has no example"
        assert set(re.findall(r"--[\w-]+", " ".join(own))) <= set(flags), command


def check_shell(argv: list[str], setup: str) -> None:
    pid, terminal = pty.fork()
    if pid == 0:
        os.execvpe(argv[0], argv, os.environ | {"HOME": os.getcwd(), "TERM": "xterm", "INPUTRC": os.devnull})

    def enter(keys: str) -> str:
        """Runs the line as the arguments of printf, and returns the last."""
        os.write(terminal, f"{keys}\x01printf '{{%s}}' \x05 EN'D'\r".encode())
        shown = b""
        while b"{END}" not in shown:
            assert select.select([terminal], [], [], 60)[0], shown
            shown += os.read(terminal, 65536)
        return str(re.findall(rb"\{([^{}]*)\}\{END\}", shown)[0].decode())

    def check(keys: str, expected: str) -> bool:
        """False if it took so long that the completion may have given up on the store, as it must."""
        began = time.monotonic()
        word = enter(f"cairn {keys}")
        right = word.rstrip("/") == expected.rstrip("/")
        assert right or time.monotonic() - began >= 1, f"{argv[0]} made {word!r} of {keys!r}"
        return right

    os.write(terminal, f"{setup}\r".encode())
    enter("ready")
    for keys, expected in CASES.items():
        assert any(check(keys, expected) for _ in range(30)), f"{argv[0]} never completed {keys!r}"
    os.close(terminal)
    os.waitpid(pid, 0)
    assert not Path("pwned").exists()


def main() -> None:
    Path("tree/level").mkdir(parents=True)
    Path("tree/level/density").touch()
    cairn("save", "tab-plain", "4711", "tree")
    cairn("put", ODD, "1", "--ranks", "1")
    check_help()
    for argv, setup in SHELLS.values():
        check_shell(argv, setup)


if __name__ == "__main__":
    main()
