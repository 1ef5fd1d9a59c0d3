package org.chainmail.cli;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.chainmail.client.text.Legible;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.TextFiles;
import org.chainmail.wire.authority.OperatorAct;
import org.chainmail.wire.authority.OperatorActs;
import org.chainmail.wire.directory.ActChain;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.identity.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The log of operators' acts. An export has a line for each, and then the authority's signature.
 */
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class ActsCommands {
  private static final HexFormat HEX = HexFormat.of();

  private ActsCommands() {}

  @Command(
      name = "log",
      description =
          "Show all that operators have done. With --json, an export that 'check-log' checks.")
  static final class Log extends AuthorityAction {
    @Override
    int run(AuthorityClient authority) throws IOException {
      OperatorActs log = authority.acts();
      ActChain chain = ActChain.EMPTY;
      for (OperatorAct act : log.getActsList()) {
        chain = chain.then(act);
        print(Legible.line(describe(act, chain)), line(act, chain));
      }
      print(
          summary(chain, log.getAsOfMs()),
          lastLine(chain, log.getAsOfMs(), log.getSignature().toByteArray()));
      return Exit.DONE;
    }

    private static String describe(OperatorAct act, ActChain chain) {
      return "%d %s %s%s %s %s"
          .formatted(
              chain.size(),
              Instant.ofEpochMilli(act.getAtMs()),
              act.getReportedBy().isEmpty() ? "" : "(says " + act.getReportedBy() + ") ",
              act.getOperator().isEmpty() ? "(the authority's key)" : act.getOperator(),
              act.getAction(),
              act.getDetail());
    }
  }

  @Command(
      name = "check-log",
      description = "Check an export of the operators' log. It needs no server.")
  static final class Check extends Action {
    @Parameters(paramLabel = "FILE", description = "From 'authority log --json'.")
    Path file;

    @Option(
        names = "--anchor",
        required = true,
        paramLabel = "FILE",
        description = "The file 'anchor' from any identity folder.")
    Path anchor;

    @Option(
        names = "--extends",
        paramLabel = "HASH",
        description = "The hash of an earlier export, which this one must go on from.")
    @Nullable String earlier;

    @Override
    public Integer call() throws IOException {
      Trust trust = AuditTrust.trustOf(Identity.loadAnchor(anchor));
      List<String> lines = TextFiles.read(file, 1 << 30).lines().toList();
      ObjectMapper parser = new ObjectMapper();
      ActChain chain = ActChain.EMPTY;
      boolean extendsEarlier = earlier == null || chain.hash().toString().equalsIgnoreCase(earlier);
      long asOfMillis;
      try {
        for (String text : lines.subList(0, Math.max(0, lines.size() - 1))) {
          OperatorAct act = actIn(parser.readTree(text));
          ActChain next = chain.then(act);
          require(text.equals(line(act, next).toString()), chain);
          chain = next;
          extendsEarlier |= chain.hash().toString().equalsIgnoreCase(earlier);
        }
        String text = lines.isEmpty() ? "" : lines.getLast();
        JsonNode last = parser.readTree(text);
        if (!last.has("signature")) {
          throw new CommandFailure(
              Exit.ALARM,
              file + " does not end in the authority's signature, so it may have been cut short.");
        }
        asOfMillis = millisIn(last.path("as_of"));
        byte[] signature = HEX.parseHex(last.path("signature").asText());
        require(text.equals(lastLine(chain, asOfMillis, signature).toString()), chain);
        if (!chain.wasSigned(asOfMillis, signature, trust)) {
          throw new CommandFailure(Exit.ALARM, "That authority did not sign " + file + ".");
        }
      } catch (JacksonException
          | DateTimeException
          | ArithmeticException
          | IllegalArgumentException _) {
        throw alteredAfter(chain);
      }
      if (!extendsEarlier) {
        throw new CommandFailure(
            Exit.ALARM, file + " does not go on from the export with that hash.");
      }
      print(
          "Sound. " + summary(chain, asOfMillis),
          new JsonObject().put("acts", chain.size()).put("hash", chain.hash()));
      return Exit.DONE;
    }

    private void require(boolean asExported, ActChain before) {
      if (!asExported) {
        throw alteredAfter(before);
      }
    }

    private CommandFailure alteredAfter(ActChain sound) {
      return new CommandFailure(
          Exit.ALARM, "Line %d of %s is not as it was exported.".formatted(sound.size() + 1, file));
    }
  }

  private static String summary(ActChain chain, long asOfMillis) {
    return "Acts as of %s: %d. Their hash is %s."
        .formatted(Instant.ofEpochMilli(asOfMillis), chain.size(), chain.hash());
  }

  private static JsonObject line(OperatorAct act, ActChain through) {
    return new JsonObject()
        .put("number", through.size())
        .put("at", Instant.ofEpochMilli(act.getAtMs()))
        .put("operator", act.getOperator())
        .put("certificate", HEX.formatHex(act.getCertificate().toByteArray()))
        .put("action", act.getAction())
        .put("detail", act.getDetail())
        .put("reported_by", act.getReportedBy())
        .put("hash", through.hash());
  }

  private static OperatorAct actIn(JsonNode line) {
    return OperatorAct.newBuilder()
        .setAtMs(millisIn(line.path("at")))
        .setOperator(line.path("operator").asText())
        .setCertificate(Protos.bytes(HEX.parseHex(line.path("certificate").asText())))
        .setAction(line.path("action").asText())
        .setDetail(line.path("detail").asText())
        .setReportedBy(line.path("reported_by").asText())
        .build();
  }

  private static long millisIn(JsonNode time) {
    return Instant.parse(time.asText()).toEpochMilli();
  }

  private static JsonObject lastLine(ActChain chain, long asOfMillis, byte[] signature) {
    return new JsonObject()
        .put("acts", chain.size())
        .put("hash", chain.hash())
        .put("as_of", Instant.ofEpochMilli(asOfMillis))
        .put("signature", HEX.formatHex(signature));
  }
}
