package org.chainmail.cli.hl7;

import java.util.Map;
import java.util.Optional;
import org.chainmail.client.SendId;
import org.chainmail.protocol.ConversationId;

/** What posting results needs of a device. */
public interface Chat {
  /** A conversation, through any restores. */
  interface Ward {
    /** That of its newest part. */
    ConversationId id();

    /** Returns once it is saved. */
    void save(SendId send, String text, boolean urgent, Optional<SendId> corrects)
        throws Rejection, InterruptedException;

    /** Fails if nobody else can receive what is saved there. */
    void requireReaders() throws Rejection, InterruptedException;
  }

  sealed interface Fate {
    enum Unsaved implements Fate {
      NEVER_SENT,
      PENDING,
      REFUSED,
      /** A restore came in its way. It may yet turn out saved. */
      UNKNOWN
    }

    /** Its text is empty if it has been erased or withdrawn. */
    record Saved(ConversationId part, Optional<String> text, boolean isCorrected) implements Fate {}
  }

  Ward ward(ConversationId anyPart);

  /** Waits a while for one that is pending. */
  Fate fateOf(SendId send) throws Rejection, InterruptedException;

  Optional<byte[]> note(String name);

  /** They are stored in the map's order, by the time that it returns. */
  void putNotes(Map<String, byte[]> notes);
}
