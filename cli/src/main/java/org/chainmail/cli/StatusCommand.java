package org.chainmail.cli;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "status", description = "List conversations, and how far each can be trusted.")
final class StatusCommand extends DeviceAction {
  /** Each confirmation costs the witness and this device several signature checks. */
  private static final int MOST_CONFIRMED = 1000;

  @Parameters(arity = "0..1", paramLabel = "CONV", description = "Only this one, in detail.")
  @Nullable String name;

  @Option(
      names = "--acknowledge",
      description = "End CONV's broken-link state once its chain is whole. The record stays.")
  boolean acknowledge;

  @Override
  int run(Device device) throws Exception {
    if (name == null && acknowledge) {
      throw misuse("--acknowledge needs CONV");
    }
    return name == null ? showAll(device) : showOne(device, find(device, name));
  }

  private int showAll(Device device) throws Exception {
    boolean caughtUp = finishes(device.catchUp(), patience);
    checkWithWitness(device);
    List<Summary> all =
        device.conversations().join().stream()
            .filter(it -> it.members().containsKey(device.user()) || isWorthListing(device, it))
            .toList();
    if (json) {
      all.forEach(summary -> out().println(Wording.json(summary)));
    } else {
      out().printf("%s on device %s%n", device.user(), device.certificate().id());
      out()
          .println(
              all.isEmpty()
                  ? "No conversations yet. 'chainmail new' starts one."
                  : Wording.table(
                      all.stream().filter(each -> each.successor().isEmpty()).toList()));
    }
    all.forEach(this::tellWarningsOf);
    all.stream().findFirst().flatMap(any -> Wording.staleList(any.status())).ifPresent(this::tell);
    // One that has been continued waits for nothing more.
    Successors successors = new Successors(device, all);
    return exitStatus(
        all.stream()
            .filter(each -> each.status().state().accuses() || successors.of(each).isEmpty())
            .toList(),
        caughtUp);
  }

  private static boolean isWorthListing(Device device, Summary summary) {
    return summary.isWorthListing(
        device.user(), !device.conversation(summary.id()).keys().join().isEmpty());
  }

  private void checkWithWitness(Device device) {
    List<ConversationId> asked = device.conversationIds().join();
    if (asked.size() > MOST_CONFIRMED) {
      tell(
          "With over %d conversations, only forks and missing entries are looked for. 'chainmail status CONV' shows who has confirmed one."
              .formatted(MOST_CONFIRMED));
      // An answer for each shard shows that the witness has said all that differs.
      Set<Integer> shards = new HashSet<>();
      asked = asked.stream().filter(id -> shards.add(id.shard())).toList();
    }
    asked.stream().map(device.heads()::check).toList().forEach(CompletableFuture::join);
    device.heads().checkLagging().join();
  }

  private int showOne(Device device, Conversation conversation) throws Exception {
    boolean caughtUp = device.heads().checkWard(conversation.id(), patience).get();
    if (acknowledge) {
      conversation.acknowledgeAlarms().get();
    }
    Summary summary = conversation.summary().get();
    List<Summary> successors =
        new Successors(device, device.conversationsNamed(summary.id().toString()).join())
            .of(summary);
    print(detail(summary, successors), Wording.json(summary));
    Wording.warnings(summary).forEach(this::tell);
    tellOfAudience(conversation);
    List<Summary> ward = new ArrayList<>(List.of(summary));
    for (Conversation part : Successors.partsOf(device, conversation)) {
      stored(part).filter(_ -> !part.id().equals(summary.id())).ifPresent(ward::add);
    }
    ward.stream().skip(1).forEach(this::tellWarningsOf);
    return exitStatus(ward, caughtUp);
  }

  private void tellWarningsOf(Summary summary) {
    Wording.ownWarnings(summary)
        .forEach(warning -> tell(Wording.shortId(summary.id()) + ": " + warning));
  }

  private int exitStatus(List<Summary> shown, boolean caughtUp) {
    if (!caughtUp) {
      tell(noAnswer() + " This is what the device knew before.");
    }
    int worst = shown.stream().mapToInt(each -> Exit.of(each.status())).max().orElse(Exit.DONE);
    return caughtUp ? worst : Math.max(worst, Exit.PENDING);
  }

  private static String detail(Summary summary, List<Summary> successors) {
    Status status = summary.status();
    List<String> lines = new ArrayList<>();
    lines.add("Title:    " + Wording.indented(summary.title()));
    lines.add("Id:       " + summary.id());
    lines.add("State:    " + Wording.state(status));
    lines.add("Head:     " + summary.head().index() + " " + summary.head().hash());
    lines.add(
        summary.members().entrySet().stream()
            .map(
                member ->
                    member.getKey()
                        + (member.getValue().admin() ? " (admin)" : "")
                        + (summary.charter().isKeeper(member.getKey()) ? " (records keeper)" : "")
                        + (summary.unconfirmed().contains(member.getKey()) ? " (unconfirmed)" : ""))
            .collect(joining(", ", "Members:  ", "")));
    if (summary.charter().held()) {
      lines.add("Hold:     a legal hold forbids erasure");
    }
    summary.duty().ifPresent(duty -> lines.add("On call:  " + Wording.of(duty)));
    summary
        .restore()
        .ifPresent(
            notice ->
                lines.add(
                    "Restored: "
                        + Wording.time(notice.atMillis())
                        + ". "
                        + summary.restoreCaution().orElseThrow()));
    summary.predecessor().ifPresent(before -> lines.add("Follows:  " + before.conversation()));
    successors.forEach(next -> lines.add("Goes on:  " + next.id()));
    if (!status.checkpointSigners().isEmpty()) {
      lines.add("Joined:   at a checkpoint signed by " + status.checkpointSigners());
    }
    status.alarms().forEach(alarm -> lines.add("Alarm:    " + Wording.of(alarm)));
    return String.join("\n", lines);
  }
}
