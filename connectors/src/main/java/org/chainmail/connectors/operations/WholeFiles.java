package org.chainmail.connectors.operations;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes a file under its name only once all of it is there. */
public final class WholeFiles {
  private WholeFiles() {}

  public interface Writing<T, E extends Exception> {
    T to(OutputStream out) throws E, IOException;
  }

  /** A file with the wanted name is always whole. */
  public static <T, E extends Exception> T write(Path file, Writing<T, E> writing)
      throws E, IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), ".export", null);
    try {
      T result;
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(draft))) {
        result = writing.to(out);
      }
      Files.move(draft, file);
      return result;
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
