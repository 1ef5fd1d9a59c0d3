package org.chainmail.device.sending;

import com.google.common.collect.ImmutableSet;
import java.util.Optional;
import org.chainmail.client.Letter;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Control;
import org.jspecify.annotations.Nullable;

/**
 * An id names one request. A repeat gets the first one's outcome, and anything else is an error.
 */
public record Repeats(DeviceStore store) {
  public static final String ID_USED =
      "that id belongs to another request, so this one was not sent";

  public static final String CANNOT_COMPARE =
      "that id belongs to a saved message that is erased, or that this device cannot read yet, so it cannot tell whether this is the same. Nothing more was sent";

  /** The send under an id, which may be a founding that only another copy of the device made. */
  public @Nullable Outgoing recallFounding(SendId id) {
    Outgoing met = store.outgoing(Founding.labelOf(id));
    if (met != null && store.outgoing(id) == null) {
      long at = met.writtenAtMillis();
      store.put(
          new Outgoing(id, met.conversation(), met.intent(), at, at, true, null, met.outcome()));
    }
    return store.outgoing(id);
  }

  /**
   * Where the message under an id was saved, if it cannot be read there. A remark needs no reading,
   * since its id follows from what it says.
   */
  public Optional<Outcome.Saved> unreadable(SendId id, Payload asked) {
    Outgoing earlier = store.outgoing(id);
    return earlier != null
            && earlier.outcome() instanceof Outcome.Saved saved
            && (earlier.isEmpty() || earlier.intent() instanceof Outgoing.Post)
            && !Content.isRemark(asked)
            && sentUnder(id).isEmpty()
        ? Optional.of(saved)
        : Optional.empty();
  }

  /** Why a message must not get the outcome that its id has. */
  public Optional<String> objectionTo(SendId id, Payload asked) {
    return isTakenByAnother(id, asked)
        ? Optional.of(ID_USED)
        : unreadable(id, asked).map(_ -> CANNOT_COMPARE);
  }

  /** Empty if the id is unused, or its message has been dismissed or erased. */
  public Optional<Payload> sentUnder(SendId id) {
    Outgoing send = store.outgoing(id);
    if (send == null || !(send.outcome() instanceof Outcome.Saved saved)) {
      return send != null && send.intent() instanceof Outgoing.Post post
          ? Optional.of(post.payload())
          : Optional.empty();
    }
    View view = store.view(send.conversation());
    for (StoredEntry stored : store.entries(send.conversation(), saved.index(), saved.index())) {
      EpochKey key =
          view == null ? null : view.keyring().keys().get(stored.entry().header().epoch());
      if (key != null) {
        return MessageBody.open(key, stored.entry()).map(Letter::payload);
      }
    }
    return Optional.empty();
  }

  /** For a request that is no message. */
  public boolean isTakenByAnother(SendId id, Outgoing.Intent asked) {
    Outgoing earlier = store.outgoing(id);
    if (earlier == null) {
      return false;
    }
    return earlier.isEmpty()
        ? earlier.outcome() instanceof Outcome.Saved
        : !isSame(earlier.intent(), asked);
  }

  private boolean isTakenByAnother(SendId id, Payload asked) {
    Outgoing earlier = store.outgoing(id);
    return earlier != null
        && sentUnder(id)
            .map(sent -> !isSame(sent, asked))
            .orElse(!earlier.isEmpty() && !(earlier.intent() instanceof Outgoing.Post));
  }

  /** The device keeps no title of a founding that it has given up. */
  public boolean isTakenByAnother(SendId id, Founding asked) {
    Outgoing earlier = store.outgoing(id);
    View view = earlier == null ? null : store.view(earlier.conversation());
    return isTakenByAnother(id, new Outgoing.Change(asked.draft()))
        || (view != null
            && !view.keyring().title().isEmpty()
            && !view.keyring().title().equals(asked.title()));
  }

  /** A change is worded for the conversation as it stands, which the first may have altered. */
  static boolean isSame(Outgoing.Intent earlier, Outgoing.Intent asked) {
    return switch (earlier) {
      case Outgoing.Post _ -> false;
      case Outgoing.Retitle(String title) ->
          asked instanceof Outgoing.Retitle(String other)
              && Patient.inTitle(title).equals(Patient.inTitle(other));
      case Outgoing.Change(Control.Members change) ->
          asked instanceof Outgoing.Change(Control.Members other)
              && ImmutableSet.copyOf(change.removed()).equals(ImmutableSet.copyOf(other.removed()))
              && other.added().stream()
                  .map(Control.Seat::user)
                  .toList()
                  .containsAll(change.added().stream().map(Control.Seat::user).toList());
      case Outgoing.Change(Control.Found found) ->
          asked instanceof Outgoing.Change(Control.Found other)
              && ImmutableSet.copyOf(found.members()).equals(ImmutableSet.copyOf(other.members()));
      case Outgoing.Change(Control control) ->
          asked instanceof Outgoing.Change(Control other) && control.kind() == other.kind();
    };
  }

  /** A file is encrypted afresh each time, and a correction is dated afresh. */
  boolean isSame(Payload earlier, Payload asked) {
    if (earlier.equals(asked)) {
      return true;
    }
    Content one = Content.in(earlier).orElse(null);
    Content other = Content.in(asked).orElse(null);
    return one != null
        && other != null
        && one.text().equals(other.text())
        && one.urgent() == other.urgent()
        && one.cites().equals(other.cites())
        && one.isWithdrawn() == other.isWithdrawn()
        && one.patient().equals(other.patient())
        && ImmutableSet.copyOf(one.mentioned()).equals(ImmutableSet.copyOf(other.mentioned()))
        && one.file().isPresent() == other.file().isPresent()
        && (one.file().isEmpty()
            || new FileDigests(store).mayBeSame(one.file().get(), other.file().orElseThrow()));
  }
}
