"""The notation of docs/protocol.md."""

import hashlib
import re
from typing import Callable, Iterable, NamedTuple, TypeVar

T = TypeVar("T")

ZERO = bytes(32)


class Invalid(Exception):
    """The input proves nothing."""


class Malformed(Invalid):
    """The input does not parse."""


class LaterForm(Malformed):
    """The input claims to be of a later level. The rest should begin with the authority's word."""

    def __init__(self, rest: bytes) -> None:
        super().__init__("it claims to be of a later form than the authority has allowed")
        self.rest = rest


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise Invalid(problem)


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def tag(purpose: str) -> bytes:
    return f"chainmail/1/{purpose}\0".encode()


def tagged_hash(purpose: str, *parts: bytes) -> bytes:
    return sha256(tag(purpose) + b"".join(parts))


def u64(value: int) -> bytes:
    return value.to_bytes(8, "big")


def encode_name(name: str) -> bytes:
    return bytes([len(name.encode())]) + name.encode()


def encode_list(items: Iterable[bytes]) -> bytes:
    listed = list(items)
    return len(listed).to_bytes(4, "big") + b"".join(listed)


class Head(NamedTuple):
    position: int
    hash: bytes

    def encode(self) -> bytes:
        return u64(self.position) + self.hash


class Reader:
    def __init__(self, data: bytes) -> None:
        self._data = data
        self.offset = 0

    def at_end(self) -> bool:
        return self.offset == len(self._data)

    def skip_rest(self) -> None:
        self.offset = len(self._data)

    def since(self, offset: int) -> bytes:
        return self._data[offset : self.offset]

    def take(self, count: int) -> bytes:
        if count > len(self._data) - self.offset:
            raise Malformed("the input is cut short")
        self.offset += count
        return self.since(self.offset - count)

    def expect(self, constant: bytes) -> None:
        if self.take(len(constant)) != constant:
            raise Malformed(f"expected {constant!r}")

    def number(self, width: int, limit: int) -> int:
        value = int.from_bytes(self.take(width), "big")
        if value >= limit:
            raise Malformed(f"{value} is not below {limit}")
        return value

    def version(self, newest: int = 2) -> int:
        if self._data[self.offset : self.offset + 1] == b"\xff":
            raise LaterForm(self._data[self.offset + 1 :])
        version = self.number(1, newest + 1)
        if version == 0:
            raise Malformed("there is no version 0")
        return version

    def u32(self) -> int:
        return self.number(4, 2**31)

    def u64(self) -> int:
        return self.number(8, 2**62)

    def flag(self) -> bool:
        return self.number(1, 2) == 1

    def hash(self) -> bytes:
        return self.take(32)

    def blob(self) -> bytes:
        return self.take(self.u32())

    def name(self) -> str:
        try:
            return self.take(self.number(1, 256)).decode()
        except UnicodeDecodeError:
            raise Malformed("a name is not UTF-8") from None

    def user(self) -> str:
        user = self.name()
        if not re.fullmatch(r"[a-z0-9._@'-]{1,64}", user):
            raise Malformed(f"{user!r} is not a user name")
        return user

    def head(self) -> Head:
        return Head(self.u64(), self.hash())

    def conversation(self) -> bytes:
        return self.take(34)

    def optional(self, item: Callable[["Reader"], T]) -> T | None:
        return item(self) if self.flag() else None

    def many(self, item: Callable[["Reader"], T]) -> list[T]:
        return [item(self) for _ in range(self.u32())]


def parse(data: bytes, whole: Callable[[Reader], T]) -> T:
    reader = Reader(data)
    value = whole(reader)
    if not reader.at_end():
        raise Malformed("bytes are left over")
    return value
