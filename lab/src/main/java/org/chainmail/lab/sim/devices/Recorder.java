package org.chainmail.lab.sim.devices;

import static org.chainmail.lab.chaos.devices.Texts.prefix;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.chainmail.client.Alarm;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.View;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;

/** Puts on record what a device tells its user, once that is on the device's disk. */
public final class Recorder implements DeviceListener {
  private static final int PAGE = 500;
  private static final int SCREEN = 60;

  private final SimulatedDevice device;

  /** For each send that the device was given, whether it is a change and not a message. */
  private final Map<String, Boolean> isChange = new HashMap<>();

  private final Set<String> undecided = new LinkedHashSet<>();
  private final Set<ConversationId> heardOf = new LinkedHashSet<>();
  private final Map<ConversationId, Long> readBackTo = new LinkedHashMap<>();

  private final Map<ConversationId, Long> oldestOnRecord = new HashMap<>();

  Recorder(SimulatedDevice device) {
    this.device = device;
  }

  /** For a founding or a change of members. */
  public SendWatcher watchChange(String name) {
    isChange.put(name, true);
    return whenQueued(name, at -> new Observation.Changing(at, device.name(), name));
  }

  public SendWatcher watchMessage(String name) {
    isChange.put(name, false);
    return whenQueued(name, at -> new Observation.Queued(at, name));
  }

  private SendWatcher whenQueued(String name, LongFunction<Observation> event) {
    return new SendWatcher() {
      @Override
      public void onQueued(ConversationId conversation) {
        device.onceDurable(() -> undecided.add(name));
        record(event);
      }

      @Override
      public void onSettled(Outcome outcome) {
        onOutcome(name, outcome);
      }
    };
  }

  public boolean hasUndecided() {
    return !undecided.isEmpty();
  }

  /** The conversations for which it has been given a receipt. */
  public Set<ConversationId> heardOf() {
    return heardOf;
  }

  /** A crash may have come between an outcome and its report. */
  void onStart(DeviceCore core) {
    for (String name : List.copyOf(undecided)) {
      Optional<Outcome> outcome = core.outcome(Texts.idOf(name));
      outcome.ifPresent(known -> onOutcome(name, known));
      if (outcome.isEmpty()) {
        undecided.remove(name); // The checker knows whether a restore excuses that.
      }
    }
    readHeads(core);
  }

  /** The next reading back begins at entry 0. */
  public void rewind() {
    readBackTo.clear();
  }

  public void catchUp(DeviceCore core, ConversationId id) {
    long began = world().millis();
    core.conversation(id)
        .catchUp(
            Callback.of(
                summary ->
                    record(
                        at ->
                            new Observation.CaughtUp(
                                at, began, device.name(), prefix(id), summary.head().index())),
                _ -> {}));
  }

  /** The first screen, which a joiner shows before it has any older entry. */
  public void readNewest(DeviceCore core, ConversationId id) {
    Callback<List<Item>> screen =
        Callback.of(
            items -> core.afterCommit(() -> Item.messagesIn(items).forEach(it -> show(it, false))),
            _ -> {});
    core.conversation(id)
        .catchUp(
            screen.after(
                _ ->
                    device.run(
                        it ->
                            it.conversation(id).history().before(Long.MAX_VALUE, SCREEN, screen))));
  }

  public void readHeads(DeviceCore core) {
    for (Summary summary : core.conversations()) {
      Head head = summary.head();
      if (head.index() >= 0) {
        String where = prefix(summary.id());
        record(
            at ->
                new Observation.Read(at, device.name(), where, head.index(), prefix(head.hash())));
      }
    }
  }

  /** At once, so that the record can end with no more time passing. */
  public void describe() {
    for (Summary it : device.summaries()) {
      if (it.members().containsKey(device.user())) {
        List<UserId> unconfirmed = it.unconfirmed().stream().sorted().toList();
        String text =
            it.title() + " " + new TreeMap<>(it.members()) + " unconfirmed " + unconfirmed;
        world()
            .record(
                new Observation.Described(
                    world().millis(), device.name(), prefix(it.id()), it.head().index(), text));
      }
    }
  }

  /** Reads one more page, counting from entry 0, as far as the first message that lacks its key. */
  public void readBack(DeviceCore core, ConversationId id) {
    long shown = device.view(id).map(View::shown).orElse(-1L);
    long from = readBackThrough(id) + 1;
    long end = Math.min(shown + 1, from + PAGE);
    core.conversation(id)
        .history()
        .from(
            from,
            PAGE,
            Callback.of(
                items -> core.afterCommit(() -> onPage(id, items, end)),
                why -> world().trace(device.name() + ": " + why)));
  }

  private void onPage(ConversationId id, List<Item> items, long end) {
    for (Item item : items) {
      if (item.index() > readBackThrough(id)) {
        if (item instanceof Message message && !show(message, false)) {
          return;
        }
        readBackTo.put(id, item.index() + 1);
      }
    }
    readBackTo.merge(id, end, Math::max); // Some entries are no items.
  }

  public long readBackThrough(ConversationId id) {
    return readBackTo.getOrDefault(id, 0L) - 1;
  }

  @Override
  public void onMessage(Message message) {
    show(message, true);
  }

  @Override
  public void onSettled(ConversationId conversation, SendId send, Outcome outcome) {
    Texts.nameOf(send).ifPresent(name -> onOutcome(name, outcome));
  }

  @Override
  public void onReceipt(Receipt receipt) {
    heardOf.add(receipt.conversation());
    Head head = receipt.head();
    String where = prefix(receipt.conversation());
    String node = receipt.node().subject().name();
    record(
        at ->
            new Observation.Receipted(
                at, device.name(), where, head.index(), prefix(head.hash()), node));
  }

  @Override
  public void onAlarm(ConversationId conversation, Alarm alarm) {
    String detail =
        alarm instanceof Alarm.Fork fork ? "Fork after " + fork.agreedAtMost() : alarm.toString();
    // At once, since a crash may lose this call though the alarm stays on the disk.
    world()
        .record(
            new Observation.Alarm(world().millis(), device.name(), prefix(conversation), detail));
  }

  private void onOutcome(String name, Outcome outcome) {
    if (outcome instanceof Outcome.Pending) {
      return;
    }
    device.onceDurable(() -> undecided.remove(name));
    String refusal = outcome instanceof Outcome.Refused it ? it.reason().name() : "";
    if (isChange.getOrDefault(name, false)) {
      record(at -> new Observation.Changed(at, name, refusal.isEmpty() ? "saved" : refusal));
    } else if (outcome instanceof Outcome.Saved saved) {
      String where = prefix(saved.receipt().conversation());
      record(at -> new Observation.Saved(at, name, where, saved.index(), prefix(saved.hash())));
    } else {
      record(at -> new Observation.Refused(at, name, refusal));
    }
  }

  /** Gives false if the message waits for its key. */
  private boolean show(Message message, boolean live) {
    String where = prefix(message.conversation());
    String hash = prefix(message.hash());
    // To a former member, who cannot see the order, an erased message is only unreadable.
    boolean erased = message.letter().isEmpty() && device.lacksBodyOf(message);
    if (erased || message.legibility() == Message.Legibility.AWAITING_KEY) {
      record(at -> new Observation.Locked(at, device.name(), where, message.index(), hash));
      return erased;
    }
    noteOldest(message.conversation());
    String text = message.content().map(Content::text).orElse(message.legibility().name());
    record(
        at ->
            new Observation.Shown(
                at,
                device.name(),
                where,
                message.index(),
                hash,
                message.author().name(),
                Texts.sendOf(text),
                Texts.digest(text),
                message.crossed(),
                live));
    if (!live && device.authority().isRevoked(message.sender())) {
      record(
          at -> new Observation.Marked(at, device.name(), Texts.sendOf(text), message.disowned()));
    }
    return true;
  }

  private void noteOldest(ConversationId id) {
    long oldest = device.view(id).map(view -> view.origin().oldest()).orElse(0L);
    if (oldest != oldestOnRecord.getOrDefault(id, 0L)) {
      device.onceDurable(() -> oldestOnRecord.put(id, oldest));
      record(at -> new Observation.Holds(at, device.name(), prefix(id), oldest));
    }
  }

  private void record(LongFunction<Observation> event) {
    device.onceDurable(() -> world().record(event.apply(world().millis())));
  }

  private World world() {
    return device.machine().world();
  }
}
