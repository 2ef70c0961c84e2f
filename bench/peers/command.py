"""Runs the programs that the comparison is made of."""

import shlex
import subprocess


class Failed(Exception):
    """A run gave no figure that can be trusted."""


def output_of(*words: object) -> str:
    """The standard output of a command that must succeed."""
    command = [str(word) for word in words]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        raise Failed(f"{shlex.join(command)} exited with {done.returncode}:\n{done.stderr[-2000:]}")
    return done.stdout
