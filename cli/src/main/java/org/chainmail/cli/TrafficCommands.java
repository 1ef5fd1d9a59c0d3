package org.chainmail.cli;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.cluster.trace.NodeStamps.Origin;
import org.chainmail.cluster.trace.Passage;
import org.chainmail.cluster.trace.RecentTraffic;
import org.chainmail.cluster.trace.TraceSurvey;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.TextTable;
import org.chainmail.connectors.text.Wording;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Level;
import org.chainmail.relay.trace.TraceKeys;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What the nodes remember of recent messages: when each passed, and never what it said. */
final class TrafficCommands {
  private static final int MOST_ROWS = 10_000;

  private TrafficCommands() {}

  abstract static class Survey extends OperatorAction {
    @Option(names = "--limit", paramLabel = "N", description = "How many to list. Default: 10.")
    int limit = 10;

    @Option(
        names = "--within",
        paramLabel = "SECONDS",
        description = "How far to look back, if the nodes remember as much. Default: 300.")
    Duration within = Duration.ofMinutes(5);

    /** Gives the text, and fills in the JSON. */
    abstract String describe(RecentTraffic traffic, JsonObject json);

    @Override
    final int run(Session session) {
      if (limit < 1 || limit > MOST_ROWS) {
        throw misuse("--limit must be from 1 to " + MOST_ROWS);
      }
      Map<String, HostAndPort> nodes = new HashMap<>();
      Map<String, String> unread = new TreeMap<>();
      for (NodeStatus node : session.status().getNodesList()) {
        if (node.getUp() && node.getSupportedLevel() < Level.FOUR.number()) {
          unread.put(node.getSpec().getName(), "its release keeps no trace");
        } else {
          nodes.put(node.getSpec().getName(), ClusterAdmin.addressOf(node.getSpec()));
        }
      }
      TraceSurvey survey = TraceSurvey.of(nodes, session.admin().operator(), within);
      unread.putAll(survey.unread());
      unread.forEach(
          (node, why) -> tell("What passed through %s is missing: %s".formatted(node, why)));
      if (survey.unread().size() == nodes.size()) {
        throw new CommandFailure("No node gave its trace.");
      }
      JsonObject json =
          new JsonObject()
              .put("all_seconds", survey.traffic().allMicros() / 1e6)
              .put("unread_nodes", unread.keySet());
      print(describe(survey.traffic(), json), json);
      return Exit.DONE;
    }
  }

  @Command(
      name = "slowest",
      description = "List the slowest recent messages, with the stage and node that held each.")
  static final class Slowest extends Survey {
    @Override
    String describe(RecentTraffic traffic, JsonObject json) {
      json.put("sample_seconds", traffic.sampleMicros() / 1e6);
      String sample =
          traffic.sampleMicros() == traffic.allMicros()
              ? ""
              : " Before that, back to %s s, of a sample of 1 in %d."
                  .formatted(tenths(traffic.sampleMicros() / 1e6), TraceKeys.SAMPLE);
      return "Of all messages of the last %s s.%s\n\n%s%s"
          .formatted(
              tenths(traffic.allMicros() / 1e6),
              sample,
              messages(traffic.slowest(limit), json),
              stopped(traffic.stopped(), json));
    }

    private static TextTable messages(List<RecentTraffic.Slow> slowest, JsonObject json) {
      TextTable table =
          new TextTable(
              "MS", "AGO S", "CONVERSATION", "SENDER", "PUSHES", "HELD MS", "STAGE", "NODE");
      List<JsonObject> rows = new ArrayList<>();
      for (RecentTraffic.Slow slow : slowest) {
        Passage.Leg held = slow.longestLeg();
        table.add(
            tenths(slow.passage().micros() / 1e3),
            tenths(slow.agoMicros() / 1e6),
            Wording.shortId(conversationOf(slow.origin())),
            slow.origin().sender(),
            slow.pushes(),
            tenths(held.micros() / 1e3),
            held.stage(),
            held.from().equals(held.to()) ? held.to() : held.from() + " to " + held.to());
        rows.add(
            new JsonObject()
                .put("ms", slow.passage().micros() / 1e3)
                .put("seconds_ago", slow.agoMicros() / 1e6)
                .put("conversation", conversationOf(slow.origin()))
                .put("sender", slow.origin().sender())
                .put("pushes", slow.pushes())
                .put("held", json(held))
                .put("stages", slow.passage().legs().stream().skip(1).map(Slowest::json).toList()));
      }
      json.put("messages", rows);
      return table;
    }

    private static JsonObject json(Passage.Leg leg) {
      return new JsonObject()
          .put("stage", leg.stage())
          .put("from", leg.from())
          .put("to", leg.to())
          .put("ms", leg.micros() / 1e3);
    }

    private static String stopped(List<RecentTraffic.Stopped> stops, JsonObject json) {
      TextTable table = new TextTable("ATTEMPTS", "STAGE", "NODE");
      List<JsonObject> rows = new ArrayList<>();
      for (RecentTraffic.Stopped stop : stops) {
        table.add(stop.attempts(), stop.stage(), stop.node());
        rows.add(
            new JsonObject()
                .put("attempts", stop.attempts())
                .put("stage", stop.stage())
                .put("node", stop.node()));
      }
      json.put("not_pushed", rows);
      return stops.isEmpty()
          ? ""
          : "\n\nNot pushed, because they lost a race, were refused or still wait:\n" + table;
    }
  }

  @Command(name = "busiest", description = "List the busiest conversations and senders.")
  static final class Busiest extends Survey {
    @Override
    String describe(RecentTraffic traffic, JsonObject json) {
      return "In the last %s s.\n\n%s\n\n%s"
          .formatted(
              tenths(traffic.allMicros() / 1e6),
              loads(traffic, "conversation", origin -> conversationOf(origin).toString(), json),
              loads(traffic, "sender", Origin::sender, json));
    }

    private TextTable loads(
        RecentTraffic traffic, String what, Function<Origin, String> name, JsonObject json) {
      TextTable table = new TextTable("ATTEMPTS", "SAVED", "PUSHES", what.toUpperCase(Locale.ROOT));
      List<JsonObject> rows = new ArrayList<>();
      for (RecentTraffic.Load load : traffic.busiest(name, limit)) {
        table.add(load.attempts(), load.messages(), load.pushes(), load.name());
        rows.add(
            new JsonObject()
                .put(what, load.name())
                .put("attempts", load.attempts())
                .put("saved", load.messages())
                .put("pushes", load.pushes()));
      }
      json.put(what + "s", rows);
      return table;
    }
  }

  private static ConversationId conversationOf(Origin origin) {
    return Protos.conversation(origin.conversation());
  }

  private static String tenths(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
