package org.chainmail.device.sending;

import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Spans;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Kind;

/**
 * This device's changes of members and titles that its store did not know of, as after it was put
 * back from a copy. They carry no id, so a request for the same change may be a repeat of any.
 */
public record UnclaimedChanges(ConversationState state) {
  private static final String NOTE = "unclaimed/";

  void add(StoredEntry own) {
    Kind kind = own.entry().header().kind();
    if ((kind == Kind.MEMBERS || kind == Kind.RENAME)
        && Control.of(own.entry()).catchUp().isEmpty()) {
      keep(indexes().plus(Spans.of(own.index(), own.index())));
    }
  }

  /** Whether the request may repeat one. That one then counts no more, so a new id gets through. */
  public boolean claim(Outgoing.Intent asked) {
    Optional<StoredEntry> same = entries().filter(it -> mayBe(it, asked)).findFirst();
    same.ifPresent(it -> keep(indexes().minus(Spans.of(it.index(), it.index()))));
    return same.isPresent();
  }

  private boolean mayBe(StoredEntry own, Outgoing.Intent asked) {
    Control control = Control.of(own.entry());
    return control instanceof Control.Rename rename
        ? asked instanceof Outgoing.Retitle
            && Sealing.openTitle(state.view().keyring().keys(), rename)
                .map(title -> Repeats.isSame(new Outgoing.Retitle(title), asked))
                .orElse(true)
        : Repeats.isSame(new Outgoing.Change(control), asked);
  }

  private Stream<StoredEntry> entries() {
    return indexes().list().stream()
        .flatMap(span -> state.entries(span.from(), span.through()).stream());
  }

  private Spans indexes() {
    return state.store().note(NOTE + state.id(), Spans::read).orElse(Spans.NONE);
  }

  private void keep(Spans indexes) {
    state.store().putNote(NOTE + state.id(), indexes.write(new Encoder()).toBytes());
  }
}
