package org.chainmail.client.sqlite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.identity.PrivateFiles;

/** Second copies of a few notes, each in a file beside the store, for when that is rebuilt. */
record NotesApart(Path store) {
  void keep(String name, byte[] value) throws IOException {
    Path file = store.resolveSibling(prefix() + name);
    if (!Files.exists(file) || !Arrays.equals(value, read(file).orElse(null))) {
      PrivateFiles.write(file, new Encoder().blob(value).hash(Hash.digest(value)).toBytes());
    }
  }

  void copyInto(DeviceStore rebuilt) throws IOException {
    try (Stream<Path> all =
        Files.list(Objects.requireNonNull(store.toAbsolutePath().getParent()))) {
      for (Path file : all.toList()) {
        String name = file.getFileName().toString();
        if (name.startsWith(prefix())) {
          read(file).ifPresent(value -> rebuilt.putNote(name.substring(prefix().length()), value));
        }
      }
    }
  }

  /** Empty if it is damaged too. */
  private static Optional<byte[]> read(Path file) throws IOException {
    byte[] stored = Files.readAllBytes(file);
    return MalformedException.orEmpty(
        () ->
            Decoder.whole(
                stored,
                "note",
                in -> Optional.of(in.blob()).filter(it -> Hash.digest(it).equals(in.hash()))));
  }

  private String prefix() {
    return store.getFileName() + ".note-";
  }
}
