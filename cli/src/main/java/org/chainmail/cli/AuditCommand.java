package org.chainmail.cli;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.Export;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "audit", description = "Check evidence or an export, with no network.")
final class AuditCommand extends Action {
  @Parameters(paramLabel = "FILE", description = "From 'export', or from the chat page.")
  Path file;

  @ArgGroup AuditTrust trust = new AuditTrust();

  @Option(names = "--messages", description = "Print the messages of a sound export that has keys.")
  boolean messages;

  @Override
  public Integer call() throws IOException {
    Audit audit = trust.load(this::tell);
    return switch (check(audit, (_, _, _) -> {})) {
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
      case Audit.SoundExport(Export export, ChainState state) -> {
        if (messages) {
          printMessages(audit, export); // A second pass, so that nothing unproved is printed.
        }
        report(export, state.head());
        yield Exit.DONE;
      }
    };
  }

  private void report(Export export, Head head) {
    Receipt receipt = export.head().receipt();
    UserId exporter = export.head().member().subject();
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

  private void printMessages(Audit audit, Export export) throws IOException {
    Map<Hash, EpochKey> keys = new HashMap<>();
    export.keysByEpoch().forEach((epoch, secret) -> keys.put(epoch, new EpochKey(secret)));
    check(
        audit,
        (_, head, entry) -> {
          if (entry.header().kind() == Kind.MESSAGE) {
            Optional<String> text =
                Optional.ofNullable(entry.isErased() ? null : keys.get(entry.header().epoch()))
                    .flatMap(key -> MessageBody.open(key, entry))
                    .flatMap(letter -> Content.in(letter.payload()))
                    .map(Content::describe);
            UserId sender = entry.sender().subject();
            print(
                "%d  %s: %s"
                    .formatted(head.index(), sender, Wording.indented(text.orElse("[unreadable]"))),
                new JsonObject()
                    .put("index", head.index())
                    .put("hash", head.hash())
                    .put("sender", sender)
                    .put("text", text.orElse(null)));
          }
        });
  }

  private Audit.Finding check(Audit audit, Audit.Reader reader) throws IOException {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      return audit.check(in, reader);
    }
  }
}
