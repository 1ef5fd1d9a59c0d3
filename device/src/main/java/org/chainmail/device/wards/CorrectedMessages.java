package org.chainmail.device.wards;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.Payload;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Corrections;
import org.chainmail.client.content.OtherReport;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.evidence.Beyond;
import org.chainmail.protocol.evidence.Extent;

/** Finds what a reader who has only a range of messages could not know of them. */
final class CorrectedMessages {
  private record Replaced(Message message, Message standing) {}

  private record Recorded(Message message, Content content) {}

  private final Corrections withinRange = new Corrections(List.of(), _ -> Optional.empty());
  private final List<Replaced> replaced = new ArrayList<>();
  private final List<Extent.Mark> marks = new ArrayList<>();

  private final List<Replaced> withdrawn = new ArrayList<>();
  private final Map<Long, Recorded> versions = new LinkedHashMap<>();

  /** Each with all of its order's other reports. */
  private final Map<Long, Recorded> reports = new LinkedHashMap<>();

  private final boolean hasEarlierPart;
  private long first = Long.MAX_VALUE;
  private long last;

  CorrectedMessages(boolean hasEarlierPart) {
    this.hasEarlierPart = hasEarlierPart;
  }

  /** For each message of the range. The annotations must be complete for it. */
  void add(Message message, Annotations annotations) {
    withinRange.add(message);
    first = Math.min(first, message.index());
    last = Math.max(last, message.index());
    List<OtherReport> others = annotations.otherReportsOf(message);
    annotations
        .asRecorded(message)
        .content()
        .filter(_ -> !others.isEmpty())
        .ifPresent(it -> reports.put(message.index(), new Recorded(message, it.listing(others))));
    annotations.successorOf(message).ifPresent(by -> replaced.add(new Replaced(message, by)));
    annotations.withdrawalOf(message).ifPresent(by -> withdrawn.add(new Replaced(message, by)));
    annotations
        .asRecorded(message)
        .content()
        .filter(it -> !message.disowned() && (it.corrects().isPresent() || message.miscorrects()))
        .ifPresent(it -> versions.put(message.index(), new Recorded(message, it)));
    if (annotations.mayBeCorrected(message)) {
      marks.add(new Extent.Mark(message.index(), Extent.Mark.Kind.MAY_BE_CORRECTED));
    }
    annotations
        .stopOf(message)
        .map(
            stop ->
                stop == Citation.Kind.CANCELLED
                    ? Extent.Mark.Kind.CANCELLED
                    : Extent.Mark.Kind.EXPIRED)
        .ifPresent(kind -> marks.add(new Extent.Mark(message.index(), kind)));
  }

  List<Extent.Correction> corrections() {
    return replaced.stream()
        .filter(
            it ->
                withinRange
                    .successorOf(it.message)
                    .filter(shown -> shown.hash().equals(it.standing.hash()))
                    .isEmpty())
        .map(
            it ->
                new Extent.Correction(
                    it.message.index(),
                    it.standing.index(),
                    Optional.of(it.standing.conversation())
                        .filter(part -> !part.equals(it.message.conversation()))))
        .toList();
  }

  List<Extent.Mark> marks() {
    Stream<Extent.Mark> tooLargeToState =
        completedElsewhere()
            .filter(it -> completionOf(it).isEmpty())
            .map(it -> new Extent.Mark(it.message.index(), Extent.Mark.Kind.MAY_BE_CORRECTED));
    return Stream.concat(marks.stream(), tooLargeToState).toList();
  }

  Beyond beyond(boolean lacksEntries) {
    return new Beyond(
        lacksEntries,
        withdrawn.stream()
            .filter(
                it ->
                    withinRange
                        .withdrawalOf(it.message)
                        .filter(shown -> shown.hash().equals(it.standing.hash()))
                        .isEmpty())
            .map(
                it ->
                    new Beyond.Withdrawal(
                        it.message.index(), it.standing.index(), it.standing.atMillis()))
            .toList(),
        completedElsewhere().flatMap(it -> completionOf(it).stream()).toList());
  }

  private Stream<Recorded> completedElsewhere() {
    Map<Long, Recorded> all =
        new LinkedHashMap<>(Maps.filterValues(versions, this::keepsFromOutside));
    all.putAll(Maps.filterValues(reports, this::isMarkedFromOutside));
    return all.values().stream();
  }

  private boolean keepsFromOutside(Recorded version) {
    return (version.message.miscorrects() && mayCiteBeforeRange(version))
        || !withinRange.asRecorded(version.message).content().equals(Optional.of(version.content));
  }

  private boolean isMarkedFromOutside(Recorded report) {
    List<OtherReport> listed = report.message.content().orElseThrow().otherReports();
    return report.content.otherReports().stream()
        .filter(it -> !listed.contains(it))
        .map(it -> it.at().orElseThrow().place())
        .anyMatch(it -> it.index() > last || !it.part().equals(report.message.conversation()));
  }

  private boolean mayCiteBeforeRange(Recorded version) {
    return hasEarlierPart || version.content.cites().orElseThrow().index() < first;
  }

  private static Optional<Beyond.Completion> completionOf(Recorded version) {
    Content all = version.content;
    Content wordless =
        new Content("", all.urgent(), all.cites(), all.file(), all.version(), all.extensions());
    return MalformedException.orEmpty(() -> Optional.of(wordless.toPayload()))
        .map(it -> new Beyond.Completion(version.message.index(), it.type(), it.bytes()));
  }

  /** Of the file that members got with a message, which an earlier version may have chosen. */
  List<Hash> chunksOf(long index, Payload written) {
    Recorded version = versions.get(index);
    return version == null
        ? Content.chunksIn(written)
        : version.content.file().map(Attachment::chunks).orElse(List.of());
  }
}
