package org.chainmail.consensus.replica;

/** The disk cannot hold a snapshot beside what the replica already has. */
final class NoRoomException extends RuntimeException {
  NoRoomException(long neededBytes, long freeBytes) {
    super(
        "a snapshot needs %d MiB more, and the disk has %d MiB free"
            .formatted(Math.ceilDiv(neededBytes, 1 << 20), freeBytes >> 20));
  }
}
