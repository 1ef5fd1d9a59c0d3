package org.chainmail.device.heads;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.evidence.Endorsement;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.wire.witness.Inquiry;
import org.chainmail.wire.witness.Post;
import org.chainmail.wire.witness.Report;
import org.chainmail.wire.witness.RevokedDevices;

/** One post being put together, within the witness's limits. */
final class PostDraft {
  private final Post.Builder post = Post.newBuilder();
  private final List<Hash> digests = new ArrayList<>();
  private final List<Report> reports = new ArrayList<>();
  private final UnaryOperator<Report> shortener;
  private int bytes;
  private int items;
  private int heads;

  /** {@code shortener} is used only once the post is sure to be sent. */
  PostDraft(UnaryOperator<Report> shortener) {
    this.shortener = shortener;
  }

  /** Whether one more conversation's report, evidence and ask would surely fit. */
  boolean hasRoom() {
    return items + 3 <= PostLimits.ITEMS && bytes + 2 * PostLimits.REPORT_BYTES <= PostLimits.BYTES;
  }

  /** How many receipts and pieces of evidence it holds. */
  int heads() {
    return heads;
  }

  boolean isEmpty() {
    return items == 0;
  }

  void report(Report report) {
    reports.add(report);
    digests.add(Protos.hash(report.getDigest()));
    heads += report.getReceipt().isEmpty() ? 0 : 1;
    bytes += report.getSerializedSize();
    items++;
  }

  void evidence(Evidence evidence) {
    heads++;
    post.addEvidence(Protos.bytes(evidence.encode()));
    items++;
  }

  void ask(ConversationId conversation, long verified, boolean onlyForLag, Question question) {
    OptionalInt removalsFrom = question.removalsFrom();
    if (!question.revoked().isEmpty()) {
      RevokedDevices.Builder revoked =
          post.addRevokedBuilder().setConversation(Protos.bytes(conversation));
      question.revoked().stream()
          .limit(PostLimits.REVOKED_DEVICES)
          .forEach(device -> revoked.addDevices(Protos.bytes(device)));
      bytes += revoked.build().getSerializedSize();
    }
    if (removalsFrom.isPresent()) {
      post.addLosses(Protos.bytes(conversation)).addRemovalsFrom(removalsFrom.getAsInt());
    }
    if (onlyForLag) {
      post.addLags(Protos.bytes(conversation));
    }
    post.addAsks(Protos.bytes(conversation)).addVerified(verified);
    items++;
  }

  void inquire(Inquiry inquiry) {
    post.addInquiries(inquiry);
    bytes += inquiry.getSerializedSize();
    items++;
  }

  /** One signature covers every report. */
  Post sign(Signer device, int backlog, long nowMillis) {
    post.setBacklog(backlog);
    reports.forEach(report -> post.addReports(shortener.apply(report)));
    if (!digests.isEmpty()) {
      post.setSignedAt(nowMillis)
          .setSignature(Protos.bytes(new Endorsement.Batch(digests, nowMillis).sign(device)));
    }
    return post.build();
  }
}
