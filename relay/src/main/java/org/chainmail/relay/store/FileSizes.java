package org.chainmail.relay.store;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.chainmail.storage.RecordLog;

/** Keeps a log's files near their proper size: small enough to rewrite, and not too many. */
final class FileSizes {
  /** So many neighbours become one file, if they fit in one. */
  static final int MERGED_AT_A_TIME = 32;

  /** Fewer do, if they fill it. */
  private static final int LEAST_MERGED = 8;

  private FileSizes() {}

  /** Each snapshot, start and erasure seals a file, and a snapshot takes longer for every one. */
  static void mergeSmall(StoreFiles files, RecordLog log) {
    long from = 0;
    long bytes = 0;
    int count = 0;
    for (Map.Entry<Long, Long> file : files.sealedFiles(log, -1).entrySet()) {
      if (count == MERGED_AT_A_TIME || bytes + file.getValue() > log.fileBytes()) {
        if (count >= LEAST_MERGED) {
          log.rewrite(from, file.getKey(), (_, record) -> record);
        }
        count = 0;
        bytes = 0;
      }
      from = count == 0 ? file.getKey() : from;
      bytes += file.getValue();
      count++;
    }
  }

  /** Release 0.6.0 let files grow four times as large. Gives false if none of those is left. */
  static boolean splitOneLarge(StoreFiles files, RecordLog log) {
    NavigableMap<Long, Long> sealed = files.sealedFiles(log, -1);
    for (Map.Entry<Long, Long> file : sealed.entrySet()) {
      if (file.getValue() > log.fileBytes() * 3 / 2) {
        log.split(file.getKey(), Objects.requireNonNull(sealed.higherKey(file.getKey())));
        return true;
      }
    }
    return false;
  }
}
