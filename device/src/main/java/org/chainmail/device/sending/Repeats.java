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

/**
 * An id names one request. A repeat gets the first one's outcome, and anything else is an error.
 */
public record Repeats(DeviceStore store) {
  public static final String ID_USED =
      "that id belongs to another request, so this one was not sent";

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

  public boolean isTakenByAnother(SendId id, Outgoing.Intent asked) {
    Outgoing earlier = store.outgoing(id);
    if (earlier == null) {
      return false;
    }
    if (asked instanceof Outgoing.Post post) {
      return isTakenByAnother(id, post.payload());
    }
    return earlier.isEmpty() ? sentUnder(id).isPresent() : !isSame(earlier.intent(), asked);
  }

  public boolean isTakenByAnother(SendId id, Payload asked) {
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
  private static boolean isSame(Outgoing.Intent earlier, Outgoing.Intent asked) {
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
