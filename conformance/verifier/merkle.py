"""Merkle trees of RFC 9162, section 2.1."""

from functools import reduce

from .encoding import require, sha256


def _leaf(value: bytes) -> bytes:
    return sha256(b"\x00" + value)


def _node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\x01" + left + right)


def append(peaks: list[bytes], size: int, value: bytes) -> None:
    """Adds a leaf to the peaks of a tree that has `size` leaves."""
    peak = _leaf(value)
    while size & 1:
        peak = _node(peaks.pop(), peak)
        size >>= 1
    peaks.append(peak)


def root_of(peaks: list[bytes]) -> bytes:
    return reduce(lambda right, left: _node(left, right), reversed(peaks))


def proved_roots(value: bytes, position: int, size: int, path: list[bytes]) -> tuple[bytes, bytes]:
    """The root that a proof leads to, and the root that the tree had when this leaf was its last."""
    require(position < size, "a proof's position is outside its tree")
    root = earlier_root = _leaf(value)
    last = size - 1
    for sibling in path:
        require(last > 0, "a proof is too long")
        if position & 1 or position == last:
            root, earlier_root = _node(sibling, root), _node(sibling, earlier_root)
            while not position & 1:
                position, last = position >> 1, last >> 1
        else:
            root = _node(root, sibling)
        position, last = position >> 1, last >> 1
    require(last == 0, "a proof is too short")
    return root, earlier_root


def left_siblings(position: int, size: int, path: list[bytes]) -> list[bytes]:
    """Of a path that has been checked, from the leaf up."""
    siblings, found, last = iter(path), [], size - 1
    while position:
        if position & 1:
            found.append(next(siblings))
        elif position < last:
            next(siblings)
        position, last = position >> 1, last >> 1
    return found
