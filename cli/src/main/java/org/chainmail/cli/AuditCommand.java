package org.chainmail.cli;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.chainmail.client.content.Caveats;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.device.roster.Cutoffs;
import org.chainmail.device.roster.RosterHistory;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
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
    RosterHistory roster = new RosterHistory(Access.NONE);
    return switch (check(audit, (head, entry, _) -> roster.addVerified(entry, head))) {
      case Audit.Invalid(String reason) -> {
        print(
            "INVALID: %s proves nothing, because %s.".formatted(file, reason),
            new JsonObject().put("finding", "invalid").put("reason", reason));
        yield Exit.ERROR;
      }
      case Audit.ProvenFork(Evidence evidence) -> {
        print(
            "FORK PROVED: " + evidence.describe(),
            new JsonObject()
                .put("finding", "fork")
                .put("conversation", evidence.conversation())
                .put("index", evidence.index())
                .put("nodes", evidence.nodes().stream().map(Certificate::subject).toList()));
        yield Exit.ALARM;
      }
      case Audit.SoundExtract sound -> {
        ExtractReport report = new ExtractReport(this, sound, messages, files);
        check(audit, report);
        report.conclude();
        yield Exit.DONE;
      }
      case Audit.SoundExport(SignedHead signed, ChainState state) -> {
        if (messages) {
          // A second pass, so that nothing unproved is printed.
          Cutoffs cutoffs = roster.cutoffs();
          check(audit, (head, entry, disclosure) -> printMessage(head, entry, disclosure, cutoffs));
        }
        report(signed, state.head());
        yield Exit.DONE;
      }
    };
  }

  private void report(SignedHead signed, Head head) {
    Receipt receipt = signed.receipt();
    UserId exporter = signed.member().subject();
    print(
        "SOUND: entries 0 to %d of conversation %s are signed, linked and within the rules.\nNode %s and member %s signed the head, %s."
            .formatted(
                head.index(),
                receipt.conversation(),
                receipt.node().subject(),
                exporter,
                head.hash()),
        new JsonObject()
            .put("finding", "sound")
            .put("conversation", receipt.conversation())
            .put("index", head.index())
            .put("hash", head.hash())
            .put("exported_by", exporter));
  }

  private void printMessage(Head head, Entry entry, Disclosure disclosure, Cutoffs cutoffs) {
    if (entry.header().kind() != Kind.MESSAGE) {
      return;
    }
    Optional<String> text =
        MessageBody.open(disclosure, entry)
            .flatMap(letter -> Content.in(letter.payload()))
            .map(Content::describe);
    boolean hearsay = text.isPresent() && disclosure.kind() == Disclosure.Kind.PLAINTEXT;
    boolean disowned = cutoffs.disowns(entry, head.index());
    UserId sender = entry.sender().subject();
    print(
        "%d  %s%s: %s"
            .formatted(
                head.index(),
                sender,
                (hearsay ? " (on the exporter's word)" : "")
                    + (disowned ? " (" + Caveats.DISOWNED + ")" : ""),
                Wording.indented(text.orElse("[unreadable]"))),
        new JsonObject()
            .put("index", head.index())
            .put("hash", head.hash())
            .put("sender", sender)
            .put("text", text.orElse(null))
            .put("disowned", disowned)
            .put("proved", text.isPresent() && !hearsay && !disowned));
  }

  private Audit.Finding check(Audit audit, Audit.Reader reader) throws IOException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      return audit.check(in, reader);
    }
  }
}
