package org.chainmail.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.chainmail.protocol.MalformedException;
import org.chainmail.web.Suite;
import org.junit.jupiter.api.Test;

/** A browser cannot make {@link PhotosTest}'s photos, but must clean them just as a JVM does. */
public final class PhotosInBrowser {
  public static final String QUESTION = "photos";

  /** On the JVM: each photo, and what becomes of it. */
  public static String answer() throws IOException {
    return List.of(PhotosTest.jpeg(), PhotosTest.png(), PhotosTest.webp(), PhotosTest.exif())
        .stream()
        .map(photo -> HexFormat.of().formatHex(photo) + "=" + cleaned(photo))
        .collect(Collectors.joining(","));
  }

  @Test
  void positionsAreRemovedAsOnAJvm() {
    Splitter.on(',')
        .withKeyValueSeparator('=')
        .split(Suite.ask(QUESTION))
        .forEach(
            (photo, sent) -> assertThat(cleaned(HexFormat.of().parseHex(photo))).isEqualTo(sent));
  }

  private static String cleaned(byte[] photo) {
    try {
      return HexFormat.of().formatHex(Photos.withoutMetadata(photo));
    } catch (MalformedException e) {
      return "refused";
    }
  }
}
