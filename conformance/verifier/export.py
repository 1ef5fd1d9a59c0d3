"""An exported history, as in docs/tamper-evidence.md."""

from dataclasses import dataclass
from enum import IntEnum

from . import merkle
from .chain import Chain, Fault
from .encoding import Invalid, Reader, parse, require, sha256, tagged_hash
from .entry import Entry
from .identity import Role
from .receipts import BatchSignature, Receipt, Statement, Trust
from .signatures import is_signed
from .state import State

MAGIC = b"CMEX"


class Disclosed(IntEnum):
    NOTHING = 0
    MESSAGE_KEY = 1
    EPOCH_KEY = 2
    PLAINTEXT = 3


@dataclass(frozen=True)
class Disclosure:
    kind: Disclosed = Disclosed.NOTHING
    data: bytes = b""

    @staticmethod
    def read(reader: Reader) -> "Disclosure":
        code = reader.take(1)[0]
        require(code < len(Disclosed), "a disclosure is of an unknown kind")
        return Disclosure(Disclosed(code), reader.blob())


@dataclass(frozen=True)
class History:
    statement: Statement
    author: str
    entries: list[Entry]
    disclosures: list[Disclosure]


def verify(file: bytes, trust: Trust) -> History:
    reader = Reader(file)
    reader.expect(MAGIC)
    receipt, endorsement, listed = parse(reader.blob(), _read_preamble)
    statement = receipt.verify(trust)
    endorsement.verify(statement, "head", trust.authority, Role.DEVICE)
    entries, disclosures = [], []
    for _ in range(statement.head.position + 1):
        entries.append(parse(reader.blob(), Entry.read))
        if listed is None:
            disclosures.append(parse(reader.blob(), Disclosure.read))
        else:
            disclosures.append(listed.get(entries[-1].epoch, Disclosure()))
    if listed is None:
        digest = sha256(reader.since(0))
        signed = is_signed(endorsement.signer.signing_key, "export", digest, reader.blob())
        require(signed, "it was changed after its exporter signed it")
    require(reader.at_end(), "something follows the last entry")

    state = _replay(statement.conversation, entries, trust)
    root, checkpoint = merkle.root_of(state.peaks), state.checkpoint_at(state.head.position)
    replayed = Statement(state.conversation, state.head, root, checkpoint)
    require(replayed == statement, "the receipt is for another history")
    return History(statement, endorsement.signer.subject, entries, disclosures)


def _read_preamble(
    reader: Reader,
) -> tuple[Receipt, BatchSignature, dict[bytes, Disclosure] | None]:
    """Only version 1 lists epoch keys, which are given here by their commitments."""
    version = reader.take(1)[0]
    require(version in (1, 2), "the export is of an unknown version")
    receipt, endorsement = Receipt.read(reader), BatchSignature.read_endorsement(reader)
    if version == 2:
        return receipt, endorsement, None
    keys = reader.many(Reader.blob)
    listed = {tagged_hash("epoch-key", key): Disclosure(Disclosed.EPOCH_KEY, key) for key in keys}
    return receipt, endorsement, listed


def _replay(conversation: bytes, entries: list[Entry], trust: Trust) -> State:
    chain = Chain(trust.authority, State(conversation))
    for index, entry in enumerate(entries):
        try:
            # The order to erase a body comes after it, so that is checked at the end.
            chain.extend(entry, erased_before=len(entries))
        except Fault as fault:
            raise Invalid(f"entry {index}: {fault}") from None
    for index in range(chain.state.erased_before, len(entries)):
        require(entries[index].body is not None, f"entry {index}: MISSING_BODY")
    return chain.state
