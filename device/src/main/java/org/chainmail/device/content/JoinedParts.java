package org.chainmail.device.content;

import java.util.List;
import org.chainmail.device.host.Callback;

/** One file that is several, end to end. */
public record JoinedParts(List<? extends Parts> files) implements Parts {
  @Override
  public boolean isWhole() {
    return files.getLast().isWhole();
  }

  @Override
  public void next(Callback<byte[]> part) {
    files.stream().filter(file -> !file.isWhole()).findFirst().orElseThrow().next(part);
  }
}
