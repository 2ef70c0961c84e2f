"""Draws nodes to kill by how many of them share a placement group."""

import functools
import random

from .cluster import Cluster

SLOTS = 16


def mix(value: int) -> int:
    value = (value ^ value >> 31) * 0x9e3779b97f4a7c15 % 2**64
    value = (value ^ value >> 29) * 0xd6e8feb86659fd93 % 2**64
    return value ^ value >> 32


@functools.cache
def first_group(nodes: int, number: int) -> list[int]:
    """In a new cluster without racks, as `first_groups` in src/commit/ledger/groups.cpp lays it out."""
    offsets = sorted(range(nodes), key=mix)[:SLOTS] if nodes > SLOTS else range(nodes)
    return [(number + offset) % nodes for offset in offsets]


def most_in_a_group(nodes: int, victims: list[int]) -> int:
    return max(len(set(first_group(nodes, number)) & set(victims)) for number in range(nodes))


def draw_victims(cluster: Cluster, dice: random.Random, count: int, coordinator: bool,
                 sharing: int | None = None) -> list[int]:
    """They leave the catalog its majority, since anything else is a case for `cairn recover`."""
    nodes = cluster.status()["nodes"]
    seated = {node["node"] for node in nodes if node["catalog_member"]}
    leader = cluster.coordinator()
    others = [node["node"] for node in nodes if node["node"] != leader]
    for _ in range(10_000):
        victims = [leader] * coordinator + dice.sample(others, count - coordinator)
        fits = sharing in (None, most_in_a_group(len(nodes), victims))
        if fits and 2 * len(seated & set(victims)) < len(seated):
            return victims
    raise ValueError(f"no {count} of {len(nodes)} nodes have just {sharing} in a group")
