package org.chainmail.device.content;

import java.util.List;
import java.util.function.Consumer;
import org.chainmail.device.host.Callback;

/** One file that is several, end to end. They are listed when its first part is asked for. */
public final class JoinedParts implements Parts {
  private final Consumer<Callback<List<? extends Parts>>> lister;
  private List<? extends Parts> files = List.of();

  public JoinedParts(Consumer<Callback<List<? extends Parts>>> lister) {
    this.lister = lister;
  }

  @Override
  public boolean isWhole() {
    return !files.isEmpty() && files.getLast().isWhole();
  }

  @Override
  public void next(Callback<byte[]> part) {
    if (files.isEmpty()) {
      lister.accept(
          part.from(
              listed -> {
                files = listed;
                return new byte[0];
              }));
    } else {
      files.stream().filter(file -> !file.isWhole()).findFirst().orElseThrow().next(part);
    }
  }
}
