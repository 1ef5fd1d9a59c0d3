package org.chainmail.client.content;

import java.util.List;
import org.chainmail.client.Message;

/**
 * Where an author's message stands, for someone who is about to correct it.
 *
 * @param standing its last version on the chain
 * @param unsent its further versions that may yet land, oldest first
 * @param isSure whether the reader lacks nothing that could replace it
 */
public record Latest(Message standing, List<Content> unsent, boolean isSure) {
  /** Whether nothing that the device knows of can still change it. */
  public boolean isSettled() {
    return isSure && unsent.isEmpty();
  }
}
