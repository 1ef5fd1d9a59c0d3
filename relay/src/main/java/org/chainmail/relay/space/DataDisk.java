package org.chainmail.relay.space;

import java.io.File;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.chainmail.relay.peer.DiskSpace;

/**
 * The disk under a node's data.
 *
 * @param floorBytes the free space that is kept from users
 */
public record DataDisk(LongSupplier freeBytes, long floorBytes) {
  /** Covers the Raft logs, the write buffers and a compaction. */
  private static final long DEFAULT_FLOOR_BYTES = 4L << 30;

  public static DataDisk of(Path folder, OptionalLong floorBytes) {
    File file = folder.toFile();
    return new DataDisk(
        file::getUsableSpace,
        floorBytes.orElse(Math.min(DEFAULT_FLOOR_BYTES, file.getTotalSpace() / 10)));
  }

  public DiskSpace measure() {
    return DiskSpace.newBuilder()
        .setFreeBytes(freeBytes.getAsLong())
        .setFloorBytes(floorBytes)
        .build();
  }

  public long spareBytes() {
    return freeBytes.getAsLong() - floorBytes;
  }
}
