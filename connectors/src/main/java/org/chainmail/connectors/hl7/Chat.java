package org.chainmail.connectors.hl7;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OtherReport;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/** What posting results needs of a device. */
public interface Chat {
  /** A conversation, through any restores. */
  interface Ward {
    /** That of its newest part. */
    ConversationId id();

    /**
     * Returns once it is saved.
     *
     * @param patient its tag, where it would otherwise be read under the conversation's
     */
    void save(SendId send, Content content, Patient patient) throws Rejection, InterruptedException;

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

    /**
     * It has a receipt.
     *
     * @param text as it was written. Empty if it has been erased
     * @param standing itself, or its newest version. Empty if it has been erased or withdrawn
     */
    record Saved(String text, Optional<Post> standing) implements Fate {}
  }

  /** A message of the bot's own, from any of its devices. */
  record Post(OtherReport.Posted at, SendId send, Content content) {
    String text() {
      return content.text();
    }

    boolean lists(Post other) {
      return content.otherReports().stream().anyMatch(it -> it.at().equals(Optional.of(other.at)));
    }
  }

  /** Gives those that it has not before, and fails unless it got to the end of every ward. */
  void readOwn(Consumer<List<Post>> taker) throws Rejection, InterruptedException;

  /** That message, or its newest version. Empty if it has been erased or withdrawn. */
  Optional<Post> standingFor(Place own) throws Rejection, InterruptedException;

  Ward ward(ConversationId anyPart);

  /** The terms on which an urgent result calls. With none, everyone must acknowledge it. */
  Optional<Alert> alert();

  /** Who has it, if it is an alert. */
  Optional<UserId> takerOf(Post post) throws Rejection, InterruptedException;

  /** Waits a while for one that is pending. */
  Fate fateOf(SendId send) throws Rejection, InterruptedException;

  Optional<byte[]> note(String name);

  /** They are stored in the map's order, by the time that it returns. */
  void putNotes(Map<String, byte[]> notes);
}
