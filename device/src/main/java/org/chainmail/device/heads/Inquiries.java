package org.chainmail.device.heads;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.witness.Answer;
import org.chainmail.wire.witness.Inquiry;
import org.chainmail.wire.witness.Report;

/**
 * A device's questions about what outlasts a restore. They are numbered, and leave with the next
 * post however far behind the witness is with reports.
 */
final class Inquiries {
  /** Leaves room for reports. */
  private static final int IN_A_POST = PostLimits.ITEMS / 4;

  /** A witness answers each one, so only a faulty one lets this pass. */
  private static final long OVERDUE_MILLIS = 12_000;

  /** One question. Its report, if it has one, is what the asker waits to see stored. */
  static final class Open {
    final ConversationId conversation;
    final Consumer<Answer> then;
    long sentMillis;
    private final Question question;
    private final Optional<Report> report;
    private long overdueAtMillis;
    private boolean sent;

    private Open(
        ConversationId conversation,
        Question question,
        Optional<Report> report,
        Consumer<Answer> then) {
      this.conversation = conversation;
      this.question = question;
      this.report = report;
      this.then = then;
    }
  }

  private final Chains chains;
  private final Map<Integer, Open> open = new LinkedHashMap<>(0);
  private int lastNumber;

  Inquiries(Chains chains) {
    this.chains = chains;
  }

  void add(
      ConversationId conversation,
      Question question,
      Optional<Report> report,
      Consumer<Answer> then) {
    open.put(++lastNumber, new Open(conversation, question, report, then));
  }

  boolean concern(ConversationId conversation) {
    return !open.isEmpty()
        && open.values().stream().anyMatch(each -> each.conversation.equals(conversation));
  }

  boolean holdUpAChange() {
    return open.values().stream().anyMatch(each -> each.report.isPresent());
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  /** Returns false if some did not fit. An overdue report goes again, and either answer will do. */
  boolean fill(PostDraft draft, long nowMillis) {
    open.values().removeIf(it -> it.sent && it.report.isEmpty() && nowMillis >= it.overdueAtMillis);
    int room = IN_A_POST;
    for (Map.Entry<Integer, Open> each : open.entrySet()) {
      Open inquiry = each.getValue();
      if (!inquiry.sent || nowMillis >= inquiry.overdueAtMillis) {
        if (room-- == 0 || !draft.hasRoom()) {
          return false;
        }
        inquiry.sentMillis = inquiry.sent ? inquiry.sentMillis : nowMillis;
        inquiry.sent = true;
        inquiry.overdueAtMillis = nowMillis + OVERDUE_MILLIS;
        send(each.getKey(), inquiry, draft);
      }
    }
    return true;
  }

  private void send(int number, Open inquiry, PostDraft draft) {
    inquiry.report.ifPresent(draft::report);
    Inquiry.Builder frame =
        Inquiry.newBuilder()
            .setNumber(number)
            .setConversation(Protos.bytes(inquiry.conversation))
            .setRemovalsAbove(inquiry.question.removalsAbove())
            .setOneWillDo(inquiry.report.isPresent());
    inquiry.question.removalsFrom().ifPresent(frame::setRemovalsFrom);
    inquiry.question.revoked().stream()
        .limit(PostLimits.REVOKED_DEVICES)
        .forEach(device -> frame.addRevoked(Protos.bytes(device)));
    if (inquiry.report.isEmpty()) {
      chains
          .chain(inquiry.conversation)
          .ifPresent(chain -> frame.setReceipt(Protos.bytes(chain.receipt().encode())));
    }
    draft.inquire(frame.build());
  }

  Optional<Open> take(int number) {
    return Optional.ofNullable(open.remove(number));
  }

  void onDisconnected() {
    List<Open> lost = List.copyOf(open.values());
    open.clear();
    lost.forEach(inquiry -> inquiry.then.accept(Answer.getDefaultInstance()));
  }
}
