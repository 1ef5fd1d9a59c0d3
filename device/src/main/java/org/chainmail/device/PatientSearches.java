package org.chainmail.device;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.protocol.ConversationId;

/** Looks for a message that names a patient. Every send asks, so it remembers what it has read. */
final class PatientSearches {
  private static final int PAGE = 32;
  private static final int SEARCHES_KEPT = 1024;
  private static final int SPANS_KEPT = 64;

  private record Search(ConversationId part, Optional<Patient> patient) {
    boolean isMetBy(Message message) {
      return patient.isEmpty() || message.content().flatMap(Content::patient).equals(patient);
    }
  }

  private static final class Progress {
    Spans found = Spans.NONE;
    Spans ruledOut = Spans.NONE;
  }

  private final Map<Search, Progress> searches = new HashMap<>(0);

  /** Among those that the device holds. With no patient, any message will do. */
  boolean hasMessage(ActiveConversation part, Spans among, Optional<Patient> patient) {
    Spans held =
        among
            .through(part.state.view().shown())
            .minus(Spans.of(0, part.state.view().origin().oldest() - 1));
    if (searches.size() >= SEARCHES_KEPT) {
      searches.clear();
    }
    Search search = new Search(part.state.id(), patient);
    Progress progress = searches.computeIfAbsent(search, _ -> new Progress());
    if (!held.minus(progress.found).equals(held)) {
      return true;
    }
    for (Spans.Span span : held.minus(progress.ruledOut).list()) {
      for (long from = span.from(); from <= span.through(); from += PAGE) {
        long through = Math.min(span.through(), from + PAGE - 1);
        List<Message> page = Item.messagesIn(part.timeline().stored(from, through).orElseThrow());
        Spans found = Spans.ofEach(page.stream().filter(search::isMetBy).toList());
        if (!found.isEmpty()) {
          progress.found = progress.found.plus(found).newest(SPANS_KEPT);
          return true;
        }
        Spans locked =
            Spans.ofEach(
                page.stream()
                    .filter(it -> it.legibility() == Message.Legibility.AWAITING_KEY)
                    .toList());
        progress.ruledOut =
            progress.ruledOut.plus(Spans.of(from, through).minus(locked)).newest(SPANS_KEPT);
      }
    }
    return false;
  }
}
