package org.chainmail.device.content;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.content.ReadMark;
import org.chainmail.device.host.Callback;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.ConversationId;

/** Tells the members, in the user's read mark, that an urgent message has reached this device. */
public final class ArrivalReports {
  /** So that a large ward's reports do not all come at once. */
  private static final long SPREAD_MILLIS_PER_MEMBER = 5;

  private static final long LONGEST_SPREAD_MILLIS = 5000;
  private static final int ATTEMPTS = 6;

  private final Steps steps;
  private final Function<ConversationId, ReadMarkKeeper> marks;
  private final Set<ConversationId> due = new HashSet<>();

  public ArrivalReports(Steps steps, Function<ConversationId, ReadMarkKeeper> marks) {
    this.steps = steps;
    this.marks = marks;
  }

  public void onUrgent(Message message, int members) {
    ConversationId id = message.conversation();
    if (marks.apply(id).add(new ReadMark(Spans.NONE, 0, message.index() + 1, 0))) {
      shareIn(Math.min(LONGEST_SPREAD_MILLIS, SPREAD_MILLIS_PER_MEMBER * members), id, 1);
    }
  }

  public void repeat(ConversationId id) {
    shareIn(LONGEST_SPREAD_MILLIS, id, 1);
  }

  private void shareIn(long millis, ConversationId id, int attempt) {
    if (attempt <= ATTEMPTS && due.add(id)) {
      steps.task(() -> share(id, attempt)).in(1 + steps.jittered(millis));
    }
  }

  private void share(ConversationId id, int attempt) {
    due.remove(id);
    marks.apply(id).share(Callback.of(_ -> {}, _ -> shareIn(1000L << attempt, id, attempt + 1)));
  }
}
