"""Later forms, as in docs/protocol.md."""

from .encoding import LaterForm, Malformed, Reader, encode_name, tagged_hash
from .identity import Authority, Revocation

SUPPORTED = 4
_SUBJECT = "@.level"


def is_too_new(problem: Exception, authority: Authority, supported: int = SUPPORTED) -> bool:
    """Whether parsing failed on a form from a higher level, which the authority has signed."""
    if not isinstance(problem, LaterForm):
        return False
    try:
        word = Revocation.read(Reader(problem.rest))
    except Malformed:
        return False
    return (
        word.subject == _SUBJECT
        and word.certificate_id[:24] == tagged_hash("supersession", encode_name(_SUBJECT))[:24]
        and int.from_bytes(word.certificate_id[24:], "big") > supported
        and word.attestation.is_from(authority)
    )
