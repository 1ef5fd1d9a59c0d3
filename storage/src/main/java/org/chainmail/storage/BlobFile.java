package org.chainmail.storage;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.zip.CRC32C;

/**
 * Checks one of RocksDB's blob files, which the library itself does only for a value that is read.
 * The layout is that of its {@code blob_log_format.h}, little-endian.
 *
 * <pre>
 * u32 magic, u32 version, u32 family, 18 bytes for compression and expiry, which are unused
 * records: u64 key length, u64 value length, u64 expiry, u32 their CRC, u32 CRC, key, value
 * u32 magic, u64 count of records, 16 bytes for expiry, u32 their CRC
 * </pre>
 */
final class BlobFile {
  private static final int MAGIC = 2_395_959;
  private static final int HEADER_BYTES = 30;
  private static final int RECORD_HEADER_BYTES = 32;
  private static final int FOOTER_BYTES = 32;
  private static final int CRC_MASK = 0xa282ead8;

  private BlobFile() {}

  /** The file must be of one of the families with these ids. */
  static boolean isIntact(Path file, Collection<Integer> families) throws IOException {
    long left = Files.size(file) - HEADER_BYTES - FOOTER_BYTES;
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      if (left < 0
          || !families.stream().map(BlobFile::headerOf).toList().contains(read(in, HEADER_BYTES))) {
        return false;
      }
      long count = 0;
      for (; left > 0; count++) {
        ByteBuffer header = read(in, RECORD_HEADER_BYTES);
        long bytes = header.getLong(0) + header.getLong(8);
        left -= RECORD_HEADER_BYTES + bytes;
        if (left < 0
            || crc(header.slice(0, 24)) != header.getInt(24)
            || crc(read(in, Math.toIntExact(bytes))) != header.getInt(28)) {
          return false;
        }
      }
      ByteBuffer footer = read(in, FOOTER_BYTES);
      return footer.getLong(4) == count && crc(footer.slice(0, 28)) == footer.getInt(28);
    }
  }

  private static ByteBuffer headerOf(int family) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return header.putInt(MAGIC).putInt(1).putInt(family).rewind();
  }

  private static ByteBuffer read(InputStream in, int bytes) throws IOException {
    return ByteBuffer.wrap(in.readNBytes(bytes)).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static int crc(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return Integer.rotateRight((int) crc.getValue(), 15) + CRC_MASK;
  }
}
