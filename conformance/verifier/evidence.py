"""Evidence of a fork, as in docs/tamper-evidence.md."""

from dataclasses import dataclass

from . import merkle
from .encoding import Head, Reader, parse, require
from .receipts import Receipt, Statement, Trust
from .state import checkpoints_through

MAGIC = b"CMEV"

Proof = tuple[Head, list[bytes]]


@dataclass(frozen=True)
class Fork:
    conversation: bytes
    at_or_before: int


def verify(file: bytes, trust: Trust) -> Fork:
    first, second, proofs = parse(file, _read)
    shorter, longer = first.verify(trust), second.verify(trust)
    require(shorter.conversation == longer.conversation, "the receipts are for two conversations")
    require(shorter.head.position <= longer.head.position, "the longer receipt comes first")
    if _contradict(shorter, longer):
        require(not proofs, "the proof is needless")
    elif len(proofs) == 2:
        require(_clash(_peaks(proofs[0], shorter), _peaks(proofs[1], longer)), "the paths agree")
    else:
        require(any(_refutes(proof, shorter, longer) for proof in proofs), "the receipts may agree")
    return Fork(shorter.conversation, shorter.head.position)


def _read(reader: Reader) -> tuple[Receipt, Receipt, list[Proof]]:
    reader.expect(MAGIC)
    reader.version(1)
    shorter, longer = Receipt.read(reader), Receipt.read(reader)
    count = reader.take(1)[0]
    require(count <= 2, "there are too many proofs")
    return shorter, longer, [(reader.head(), reader.many(Reader.hash)) for _ in range(count)]


def _contradict(shorter: Statement, longer: Statement) -> bool:
    low, high = shorter.head.position, longer.head.position
    if low == high:
        return shorter != longer
    same_checkpoint_index = checkpoints_through(low) == checkpoints_through(high)
    return same_checkpoint_index and shorter.checkpoint != longer.checkpoint


def _refutes(proof: Proof, shorter: Statement, longer: Statement) -> bool:
    held, path = proof
    require(held.position == shorter.head.position, "the proof is for another index")
    root, earlier = merkle.proved_roots(held.hash, held.position, longer.head.position + 1, path)
    require(root == longer.root, "the proof does not lead to the longer receipt")
    return held != shorter.head or earlier != shorter.root


def _peaks(proof: Proof, statement: Statement) -> dict[int, bytes]:
    """The peaks of the tree through the proved entry, each by the index after its last leaf."""
    held, path = proof
    size = statement.head.position + 1
    root, _ = merkle.proved_roots(held.hash, held.position, size, path)
    require(root == statement.root, "a proof does not lead to its receipt")
    peaks = merkle.left_siblings(held.position, size, path)[::-1]
    merkle.append(peaks, held.position, held.hash)
    leaves = held.position + 1
    ends = [leaves >> bit << bit for bit in reversed(range(64)) if leaves >> bit & 1]
    return dict(zip(ends, peaks))


def _clash(one: dict[int, bytes], other: dict[int, bytes]) -> bool:
    return any(one[end] != other[end] for end in one.keys() & other.keys())
