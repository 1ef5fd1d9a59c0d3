"""Works out how members read each message of an export, as in docs/messages.md."""

from dataclasses import dataclass, field, replace

from . import messages
from .export import Beyond, Disclosed, History
from .posts import CANCELLED, CORRECTION, EXPIRED, REPLY, WITHDRAWN
from .posts import Extension, Post, Version, read_post
from .reports import OtherReport, Posted, merged

_HEARSAY = "on the exporter's word"
_LAST_ORDER = 2**62 - 2
_OWN_CHOICE = 2**63
_DOUBT = "MAY HAVE BEEN CORRECTED"
_STOPS = {
    CANCELLED: "went although its sender had cancelled it",
    EXPIRED: "may have gone late: its sender had no receipt in time",
}
_MARKS = (_DOUBT, _STOPS[CANCELLED], _STOPS[EXPIRED])


@dataclass(eq=False)
class Reading:
    part: bytes
    index: int
    hash: bytes
    sender: str
    disowned: bool
    post: Post
    notes: list[str] = field(default_factory=list)


def read(history: History) -> list[tuple[History, list[Reading]]]:
    """Each part, with its messages."""
    parts = [(history, _readings_in(history))]
    while successor := parts[-1][0].successor:
        parts.append((successor, _readings_in(successor)))
    readings = [each for _, some in parts for each in some]
    by_hash = {each.hash: each for each in readings}
    for each in readings:
        _judge_citation(each, by_hash, history.beyond or Beyond())
    for line in _lines(readings):
        _rank(line)
    later = _later_reports(readings)
    for each in readings:
        shown = merged(each.post.other_reports, later.get((each.sender, each.hash), []))
        if history.beyond:
            _take_exporters_word(each, history.beyond)
        each.notes[:0] = [it.words(each.part) for it in merged(shown, each.post.other_reports)]
        if each.post.incomplete:
            each.notes.append("INCOMPLETE: update to see all of it")
    return parts


def _later_reports(readings: list[Reading]) -> dict[tuple[str, bytes], list[OtherReport]]:
    """A report marks each of its author's that it lists."""
    later: dict[tuple[str, bytes], list[OtherReport]] = {}
    for each in readings:
        for it in each.post.other_reports:
            if it.at and not each.disowned:
                lister = Posted(each.part, each.index, each.hash)
                mark = it._replace(own=it.label, label=it.own, at=lister, came_later=True)
                later.setdefault((each.sender, it.at.hash), []).append(mark)
    return later


def _readings_in(part: History) -> list[Reading]:
    readings = []
    for at, entry in enumerate(part.entries):
        if not (post := messages.post_of(at, part)):
            continue
        index, notes = part.first + at, []
        if part.disclosures[at].kind == Disclosed.PLAINTEXT:
            notes.append(_HEARSAY)
        if disowned := index in part.disowned:
            notes.append("DISOWNED: from a revoked device, or someone whom only that admitted")
        if post.text is None:
            notes.append("OF AN UNKNOWN FORM: it may be urgent, or correct an earlier message")
        place = part.statement.conversation, index, part.hashes[at]
        readings.append(Reading(*place, entry.sender.subject, disowned, post, notes))
    return readings


def _judge_citation(reading: Reading, by_hash: dict[bytes, Reading], beyond: Beyond) -> None:
    """Only its author corrects or stops a message. Anyone else's correction is a reply."""
    post = reading.post
    if not post.cited:
        return
    original = by_hash.get(post.cited.hash)
    is_authors = not reading.disowned and (not original or original.sender == reading.sender)
    if stated := beyond.completed.get(reading.index):
        is_authors = is_authors and bool(_earlier(read_post(*stated)))
    if post.cited.kind == CORRECTION and not is_authors:
        kept = tuple(it for it in post.extensions if it != WITHDRAWN)
        reply = post.cited._replace(kind=REPLY)
        reading.post = replace(post, cited=reply, version=None, extensions=kept)
    elif post.cited.kind in _STOPS and original and is_authors:
        original.notes.append(_STOPS[post.cited.kind])


def _earlier(post: Post) -> list[bytes]:
    if not post.cited or post.cited.kind != CORRECTION:
        return []
    first = post.version.first if post.version else None
    return [post.cited.hash, first] if first else [post.cited.hash]


def _lines(readings: list[Reading]) -> list[list[Reading]]:
    """The versions of each message, along the chain. They may meet in one that the file lacks."""
    joined: dict[tuple[str, bytes], tuple[str, bytes]] = {}

    def root(name: tuple[str, bytes]) -> tuple[str, bytes]:
        while joined.get(name, name) != name:
            name = joined[name]
        return name

    for each in readings:
        for cited in _earlier(each.post):
            joined[root((each.sender, each.hash))] = root((each.sender, cited))
    lines: dict[tuple[str, bytes], list[Reading]] = {}
    for each in readings:
        lines.setdefault(root((each.sender, each.hash)), []).append(each)
    return list(lines.values())


def _rank(line: list[Reading]) -> None:
    ranked: list[tuple[Reading, Post, Version]] = []
    highest = 0
    for each in line:
        unstated = max(highest, each.post.written_at) if _earlier(each.post) else 0
        stated = each.post.version or Version(None, unstated, unstated, unstated)
        order = min(stated.order, _LAST_ORDER)
        highest = max(highest, order)
        chosen = min(stated.file_order, order), min(stated.urgency_order, order)
        ranked.append((each, each.post, Version(None, order, *chosen)))
    ranked.sort(key=lambda it: it[2].order)
    standing = ranked[-1][0]
    said = [(post, version) for _, post, version in ranked]
    for at, (each, post, _) in enumerate(ranked):
        each.post = _completed(said[: at + 1])
        if not post.withdraws and any(later.withdraws for later, _ in said[at:]):
            each.notes.append("WITHDRAWN by its sender")
        if each is not standing:
            part = None if standing.part == each.part else standing.part
            each.notes.append(_corrected(standing.index, part))


def _corrected(by: int, part: bytes | None) -> str:
    return f"CORRECTED: #{by}{f' of part {part.hex()}' if part else ''} stands instead"


def _completed(said: list[tuple[Post, Version]]) -> Post:
    """The last, with the latest choices of them all. Of equals, the later counts."""
    own = said[-1][0]
    file = max(reversed(said), key=lambda it: it[1].file_order)[0].file
    urgent = max(reversed(said), key=lambda it: it[1].urgency_order)[0].urgent
    ended = max((version.order for post, version in said[:-1] if post.withdraws), default=-1)
    kept = [
        it._replace(kept_from=min(_chosen_at(it), version.order))
        for post, version in said[:-1]
        for it in post.extensions
        if it.lasting
    ]
    by_name = {
        it.name: it
        for it in sorted([*kept, *own.extensions], key=_chosen_at)
        if _chosen_at(it) > ended and not (own.withdraws and it.lasting and it.name != "mentions")
    }
    return replace(own, file=file, urgent=urgent, extensions=tuple(by_name.values()))


def _chosen_at(extension: Extension) -> int:
    return _OWN_CHOICE if extension.kept_from is None else extension.kept_from


def _take_exporters_word(reading: Reading, beyond: Beyond) -> None:
    said = [note for kind, note in enumerate(_MARKS) if (reading.index, kind) in beyond.marks]
    if beyond.lacks_entries and _DOUBT not in said:
        said.append(_DOUBT)
    if reading.index in beyond.withdrawn:
        said.append("WITHDRAWN by its sender")
    if reading.index in beyond.corrected:
        said.append(_corrected(*beyond.corrected[reading.index]))
    if reading.index in beyond.completed:
        reading.post = replace(read_post(*beyond.completed[reading.index]), text=reading.post.text)
        said.append("as read with a message outside these dates")
    reading.notes += [f"{note}, {_HEARSAY}" for note in said]
