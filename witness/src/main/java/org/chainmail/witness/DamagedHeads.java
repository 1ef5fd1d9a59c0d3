package org.chainmail.witness;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.chainmail.storage.Database;
import org.chainmail.storage.RocksDatabase;
import org.chainmail.storage.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets a witness's damaged store aside, so that it starts empty and devices and nodes fill it
 * again. The files are kept, since they may hold the last copy of some evidence.
 */
final class DamagedHeads {
  private static final String MARK = "found-damaged";
  private static final Logger LOG = LoggerFactory.getLogger(DamagedHeads.class);

  private DamagedHeads() {}

  static <T> T openOrSetAside(Path heads, Function<Database, T> load) throws IOException {
    try {
      if (!Files.exists(heads.resolve(MARK))) {
        return open(heads, load);
      }
      setAside(heads, "the last run found damage");
    } catch (IOException | StorageException e) {
      if (!isDamage(e)) {
        throw e;
      }
      setAside(heads, String.valueOf(e.getMessage()));
    }
    return open(heads, load);
  }

  /** Leaves word for the next start, which might not come across the same damage. */
  static RuntimeException note(Path heads, RuntimeException failure) {
    try {
      if (isDamage(failure)) {
        Files.write(heads.resolve(MARK), new byte[0]);
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
    return failure;
  }

  private static <T> T open(Path heads, Function<Database, T> load) throws IOException {
    Database database = new RocksDatabase(heads, WitnessTuning.LAYOUT);
    try {
      return load.apply(database);
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  private static boolean isDamage(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof StorageException e && e.kind() == StorageException.Cause.DAMAGE);
  }

  private static void setAside(Path heads, String reason) throws IOException {
    int number = 1;
    while (Files.exists(heads.resolveSibling("heads.damaged-" + number))) {
      number++;
    }
    Path kept = Files.move(heads, heads.resolveSibling("heads.damaged-" + number));
    LOG.error("This witness starts again as empty, and its files move to {}: {}", kept, reason);
  }
}
