package org.chainmail.cli;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.chainmail.client.Letter;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.text.Legible;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.device.content.TranscriptParts;
import org.chainmail.device.receiving.MembershipChanges;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.protocol.evidence.Extent;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;

/** Says what an extract holds, on a second pass through one that has proved sound. */
final class ExtractReport implements Audit.Reader {
  private final Action action;
  private final Audit.SoundExtract sound;
  private final boolean printsMessages;
  private final @Nullable Path folder;
  private final AuditedMessages lines;
  private final SortedSet<UserId> everyone = new TreeSet<>();
  private long messages;
  private long unreadable;
  private long files;
  private long missingFiles;

  ExtractReport(
      Action action,
      Audit.SoundExtract sound,
      AuditedMessages.Survey survey,
      boolean printsMessages,
      @Nullable Path folder) {
    this.action = action;
    this.sound = sound;
    this.printsMessages = printsMessages;
    this.folder = folder;
    Set<Long> disowned = new HashSet<>(sound.extent().disowned());
    lines =
        new AuditedMessages(
            survey, (_, index) -> disowned.contains(index), Optional.of(sound.extent()));
  }

  @Override
  public void onStart(Access roster) {
    everyone.addAll(roster.members().keySet());
    if (printsMessages && !everyone.isEmpty()) {
      action.print(
          "Members at the start: " + Joiner.on(", ").join(everyone),
          new JsonObject().put("members", everyone));
    }
  }

  @Override
  public void onEntry(Head head, Entry entry, Disclosure disclosure) {
    onEntry(head, entry, disclosure, List.of());
  }

  @Override
  public void onEntry(Head head, Entry entry, Disclosure disclosure, List<byte[]> chunks) {
    if (entry.header().kind() == Kind.MESSAGE) {
      onMessage(head, entry, disclosure, chunks);
      return;
    }
    MembershipChanges.of(head, entry)
        .ifPresent(
            change -> {
              change.added().forEach(seat -> everyone.add(seat.user()));
              String deed = TranscriptParts.describeInFull(change, UserId::name);
              if (printsMessages) {
                action.print(
                    "%d  * %s %s".formatted(head.index(), entry.sender().subject(), deed),
                    line(head, entry)
                        .put("change", deed)
                        .put("removed", change.removed())
                        .put("added", Lists.transform(change.added(), Control.Seat::user)));
              }
            });
  }

  private void onMessage(Head head, Entry entry, Disclosure disclosure, List<byte[]> chunks) {
    Optional<Letter> letter = MessageBody.open(disclosure, entry);
    AuditedMessages.Line line = lines.lineOf(head, entry, disclosure);
    Optional<Attachment> attached = line.file();
    Optional<byte[]> file = attached.flatMap(it -> it.assemble(chunks));
    messages++;
    unreadable += letter.isEmpty() ? 1 : 0;
    files += file.isPresent() ? 1 : 0;
    missingFiles += attached.isPresent() && file.isEmpty() ? 1 : 0;
    file.ifPresent(bytes -> save(head.index(), attached.orElseThrow(), bytes));
    if (!printsMessages) {
      return;
    }
    action.print(
        "%d  %s%s%s: %s"
            .formatted(
                head.index(),
                letter.map(it -> Wording.time(it.writtenAtMillis()) + "  ").orElse(""),
                line.byline(),
                attached.isPresent() && file.isEmpty() ? " (its file is missing)" : "",
                line.words()),
        line.fields().put("file_sha256", file.map(Hash::digest).orElse(null)));
  }

  private static JsonObject line(Head head, Entry entry) {
    return new JsonObject()
        .put("index", head.index())
        .put("hash", head.hash())
        .put("sender", entry.sender().subject());
  }

  /** A sender's name for a file is never used as a path. */
  private void save(long index, Attachment file, byte[] bytes) {
    if (folder == null) {
      return;
    }
    String ending =
        com.google.common.io.Files.getFileExtension(file.name().replaceAll("[^\\w.]", ""));
    try {
      PrivateFiles.createFolder(folder);
      Files.write(
          folder.resolve(index + (ending.isEmpty() ? "" : "." + ending)),
          bytes,
          StandardOpenOption.CREATE_NEW);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void conclude(List<UserId> revokedNodes) {
    Extent extent = sound.extent();
    long last = extent.last().earlier().index();
    UserId exporter = sound.head().member().subject();
    action.print(
        """
        SOUND: entries %d to %d of conversation %s are signed, linked and within the rules, and none between them is left out.
        They hold %,d messages, of which %,d cannot be read, and %,d files, besides %,d that are missing.
        Members in that time: %s
        On the word of %s, who exported it: its title is "%s", and %s from %s until %s.
        %sA message may have been corrected after entry %d.\
        """
            .formatted(
                extent.first(),
                last,
                sound.head().receipt().conversation(),
                messages,
                unreadable,
                files,
                missingFiles,
                Joiner.on(", ").join(everyone),
                exporter,
                Legible.line(extent.title()),
                extent.beyond().lacksEntries()
                    ? "it is INCOMPLETE, since entries that they could not read may hold corrections and other messages"
                    : "it has no other message",
                Wording.time(extent.fromMillis()),
                Wording.time(extent.untilMillis()),
                unreadable == 0
                    ? ""
                    : "A message that cannot be read bears no date, so it may be older or newer than that.\n",
                last),
        new JsonObject()
            .put("finding", "sound")
            .put("conversation", sound.head().receipt().conversation())
            .put("first", extent.first())
            .put("index", last)
            .put("hash", extent.last().earlier().hash())
            .put("exported_by", exporter)
            .put("revoked_nodes", revokedNodes)
            .put("title", extent.title())
            .put("lacks_entries", extent.beyond().lacksEntries())
            .put("from", Instant.ofEpochMilli(extent.fromMillis()))
            .put("until", Instant.ofEpochMilli(extent.untilMillis()))
            .put("members", everyone)
            .put("messages", messages)
            .put("unreadable", unreadable)
            .put("files", files)
            .put("missing_files", missingFiles));
  }
}
