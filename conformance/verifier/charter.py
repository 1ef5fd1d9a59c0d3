"""What the hospital, and not its admins, has settled about a conversation."""

from dataclasses import dataclass

from .encoding import Malformed, Reader, encode_list, encode_name, u64


@dataclass
class Charter:
    policy: int = 0
    keeper: str | None = None
    keeper_is_guest: bool = False
    held: bool = False
    restored: tuple[bytes, int] | None = None
    seniority: tuple[str, ...] = ()

    @property
    def guest(self) -> str | None:
        return self.keeper if self.keeper_is_guest else None

    @staticmethod
    def read(reader: Reader) -> "Charter":
        policy = reader.u64()
        keeper, guest = reader.optional(lambda r: (r.user(), r.flag())) or (None, False)
        held = reader.flag()
        form = reader.number(1, 3)
        restored = (reader.conversation(), reader.u64()) if form else None
        seniority = tuple(reader.many(Reader.user)) if form == 2 else ()
        if form == 2 and not seniority:
            raise Malformed("the order of seniority is empty")
        return Charter(policy, keeper, guest, held, restored, seniority)

    def encode(self) -> bytes:
        """No bytes if nothing has been settled."""
        if self == Charter():
            return b""
        keeper = encode_name(self.keeper) + bytes([self.keeper_is_guest]) if self.keeper else b""
        restored = self.restored[0] + u64(self.restored[1]) if self.restored else b""
        if self.seniority:
            restored = b"\2" + restored + encode_list(map(encode_name, self.seniority))
        else:
            restored = _optional(restored)
        return u64(self.policy) + _optional(keeper) + bytes([self.held]) + restored


def _optional(item: bytes) -> bytes:
    return bytes([bool(item)]) + item
