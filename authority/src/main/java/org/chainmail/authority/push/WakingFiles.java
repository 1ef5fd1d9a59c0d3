package org.chainmail.authority.push;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.chainmail.frames.Protos;
import org.chainmail.wire.authority.OpenWakings;
import org.chainmail.wire.identity.PrivateFiles;

/**
 * Copies the open calls, armed wakings and owed pushes to a standby. They are kept out of the
 * directory, which would tell the relay when something urgent is sent.
 */
public final class WakingFiles {
  static final String CALLS = "calls";
  static final String ARMED = "armed";
  static final String OWED = "owed";

  private WakingFiles() {}

  public static OpenWakings in(Path folder) throws IOException {
    OpenWakings.Builder open = OpenWakings.newBuilder();
    for (String kind : List.of(CALLS, ARMED, OWED)) {
      for (Path file : HashNamedFiles.in(folder.resolve(kind))) {
        try {
          open.putFiles(kind + "/" + file.getFileName(), Protos.bytes(Files.readAllBytes(file)));
        } catch (NoSuchFileException _) {
          // It has just ended.
        }
      }
    }
    return open.build();
  }

  /** Leaves the folder with just these. */
  public static void keep(OpenWakings open, Path folder) throws IOException {
    Map<String, ByteString> held = in(folder).getFilesMap();
    for (Map.Entry<String, ByteString> file : open.getFilesMap().entrySet()) {
      if (!file.getValue().equals(held.get(file.getKey()))) {
        PrivateFiles.write(folder.resolve(file.getKey()), file.getValue().toByteArray());
      }
    }
    for (String path : held.keySet()) {
      if (!open.containsFiles(path)) {
        Files.delete(folder.resolve(path));
      }
    }
  }
}
