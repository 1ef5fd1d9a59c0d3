package org.chainmail.cli;

import com.google.common.collect.Maps;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.device.roster.RosterHistory;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.SignedHead;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "audit", description = "Check evidence, an export or an extract, with no network.")
final class AuditCommand extends Action {
  @Parameters(paramLabel = "FILE", description = "From 'export', or from the chat page.")
  Path file;

  @ArgGroup AuditTrust trust = new AuditTrust();

  @Option(names = "--messages", description = "Print the messages of a sound export that has keys.")
  boolean messages;

  @Option(
      names = "--files",
      paramLabel = "FOLDER",
      description = "Save an extract's files there, each named by its message's index.")
  @Nullable Path files;

  @Override
  public Integer call() throws IOException {
    Audit audit = trust.load(this::tell);
    Map<ConversationId, RosterHistory> rosters = new HashMap<>();
    Function<Entry, RosterHistory> rosterOf =
        entry ->
            rosters.computeIfAbsent(
                entry.header().conversation(), _ -> new RosterHistory(Access.NONE));
    AuditedMessages.Survey survey = new AuditedMessages.Survey();
    Audit.Reader firstPass =
        (head, entry, disclosure) -> {
          rosterOf.apply(entry).addVerified(entry, head);
          survey.add(head, entry, disclosure);
        };
    Audit.Finding finding = check(audit, firstPass);
    Optional<Audit.Reader> authorFinder = survey.authorFinder();
    if (authorFinder.isPresent() && (messages || finding instanceof Audit.SoundExtract)) {
      check(audit, authorFinder.get());
    }
    List<UserId> revoked =
        audit.revokedNodesIn(finding).stream().map(Certificate::subject).toList();
    for (UserId node : revoked) {
      tell(
          "The key of node %s has been revoked, and a receipt bears no date. If this file was made after that, whoever holds the key may have signed it."
              .formatted(node));
    }
    return switch (finding) {
      case Audit.Invalid(String reason) -> {
        print(
            "INVALID: %s proves nothing, because %s.".formatted(file, reason),
            new JsonObject().put("finding", "invalid").put("reason", reason));
        yield Exit.ERROR;
      }
      case Audit.TooNew(Level level) -> {
        print(
            "NOT CHECKED: %s is from a hospital at feature %s. Update Chainmail to check it."
                .formatted(file, level),
            new JsonObject().put("finding", "too_new").put("level", level.number()));
        yield Exit.ERROR;
      }
      case Audit.ProvenFork(Evidence evidence) -> {
        print(
            "FORK PROVED: " + evidence.describe(),
            new JsonObject()
                .put("finding", "fork")
                .put("conversation", evidence.conversation())
                .put("index", evidence.index())
                .put("nodes", evidence.nodes().stream().map(Certificate::subject).toList())
                .put("revoked_nodes", revoked));
        yield Exit.ALARM;
      }
      case Audit.SoundExtract sound -> {
        ExtractReport report = new ExtractReport(this, sound, survey, messages, files);
        check(audit, report);
        report.conclude(revoked);
        yield Exit.DONE;
      }
      case Audit.SoundExport sound -> {
        if (files != null) {
          tell("No files were saved: this is an export, and only an extract holds files.");
        }
        if (messages) {
          Map<ConversationId, Cutoffs> cutoffs =
              Map.copyOf(Maps.transformValues(rosters, RosterHistory::cutoffs));
          // A second pass, so that nothing unproved is printed.
          AuditedMessages all =
              new AuditedMessages(
                  survey,
                  (entry, index) ->
                      Objects.requireNonNull(cutoffs.get(entry.header().conversation()))
                          .disowns(entry, index),
                  Optional.empty());
          check(audit, (head, entry, disclosure) -> printMessage(head, entry, disclosure, all));
        }
        long heldBefore = -1;
        for (Audit.SoundExport part : sound.parts()) {
          report(part, heldBefore, revoked);
          heldBefore = part.state().head().index();
        }
        yield Exit.DONE;
      }
    };
  }

  /** {@code heldBefore} is the last index that the file holds of the part before, or -1. */
  private void report(Audit.SoundExport part, long heldBefore, List<UserId> revokedNodes) {
    SignedHead signed = part.head();
    Head head = part.state().head();
    Optional<Charter.Restored> lacked =
        part.state().access().charter().restored().filter(old -> old.lastAgreed() > heldBefore);
    Receipt receipt = signed.receipt();
    UserId exporter = signed.member().subject();
    print(
        "SOUND: entries 0 to %d of conversation %s are signed, linked and within the rules.\nNode %s and member %s signed the head, %s.%s"
            .formatted(
                head.index(),
                receipt.conversation(),
                receipt.node().subject(),
                exporter,
                head.hash(),
                lacked
                    .map(
                        old ->
                            "\nNOT THE WHOLE WARD: it continues %s after a restore, and this file lacks entries %d to %d of that."
                                .formatted(old.predecessor(), heldBefore + 1, old.lastAgreed()))
                    .orElse("")),
        new JsonObject()
            .put("finding", "sound")
            .put("conversation", receipt.conversation())
            .put("index", head.index())
            .put("hash", head.hash())
            .put("exported_by", exporter)
            .put("lacks_earlier_part", lacked.map(Charter.Restored::predecessor).orElse(null))
            .put("revoked_nodes", revokedNodes));
  }

  private void printMessage(Head head, Entry entry, Disclosure disclosure, AuditedMessages all) {
    if (entry.header().kind() == Kind.FOUND
        && Control.of(entry) instanceof Control.Found found
        && found.notice().isPresent()) {
      ConversationId part = entry.header().conversation();
      ConversationId old = found.predecessor().orElseThrow().conversation();
      print(
          "--- Part %s, which continues %s after a restore".formatted(part, old),
          new JsonObject().put("part", part).put("continues", old));
    } else if (entry.header().kind() == Kind.MESSAGE) {
      AuditedMessages.Line line = all.lineOf(head, entry, disclosure);
      print("%d  %s: %s".formatted(head.index(), line.byline(), line.words()), line.fields());
    }
  }

  private Audit.Finding check(Audit audit, Audit.Reader reader) throws IOException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      return audit.check(in, reader);
    }
  }
}
