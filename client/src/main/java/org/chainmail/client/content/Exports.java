package org.chainmail.client.content;

import java.io.IOException;
import java.io.OutputStream;
import org.chainmail.client.Device;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.evidence.SignedHead;

/**
 * Writes a conversation's whole history as a file that {@link
 * org.chainmail.protocol.evidence.Audit} checks offline.
 */
public final class Exports {
  private Exports() {}

  /**
   * Fetches and verifies whatever the device lacks, and goes on into the parts that follow a
   * restore. It blocks, so never call it from a listener.
   *
   * @param discloseKeys whether to include what opens the messages in the file, and no others
   * @return the head through which the first part was written
   */
  public static SignedHead write(
      Device device, ConversationId id, boolean discloseKeys, OutputStream out) throws IOException {
    return device
        .thread()
        .write(core -> core.conversation(id).history().export(discloseKeys), out)
        .head();
  }

  /**
   * As {@link #write}, with the parts from before a restore too. It leaves out one that the device
   * cannot get or that was erased afterwards, so see which part the head is of.
   */
  public static SignedHead writeWard(
      Device device, ConversationId anyPart, boolean discloseKeys, OutputStream out)
      throws IOException {
    return device
        .thread()
        .write(core -> core.conversation(anyPart).history().exportWard(discloseKeys), out)
        .head();
  }
}
