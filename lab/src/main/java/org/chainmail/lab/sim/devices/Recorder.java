package org.chainmail.lab.sim.devices;

import static org.chainmail.lab.chaos.devices.Texts.prefix;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.chainmail.client.Alarm;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.View;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.chaos.devices.RecordingListener;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Receipt;

/** A simulated device's events go on record once they are on its disk. */
public final class Recorder extends RecordingListener {
  private static final int PAGE = 500;
  private static final int SCREEN = 60;

  private final SimulatedDevice device;

  /** For each send that the device was given, whether it is a change and not a message. */
  private final Map<String, Boolean> isChange = new HashMap<>();

  private final Set<String> foundings = new HashSet<>();
  private final Set<String> undecided = new LinkedHashSet<>();
  private final SetMultimap<String, ConversationId> left = HashMultimap.create();
  private final Set<ConversationId> successors = new HashSet<>();
  private final Set<ConversationId> heardOf = new LinkedHashSet<>();
  private final Map<ConversationId, Long> readBackTo = new LinkedHashMap<>();

  private final Map<ConversationId, Long> oldestOnRecord = new HashMap<>();

  Recorder(SimulatedDevice device) {
    this.device = device;
  }

  public SendWatcher watchFounding(String name) {
    foundings.add(name);
    return watchChange(name);
  }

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
        if (isChange.getOrDefault(name, false)) {
          world().record(new Observation.ChangingIn(world().millis(), name, prefix(conversation)));
        }
      }

      @Override
      public void onSettled(Outcome outcome) {
        onOutcome(name, outcome);
      }
    };
  }

  void onLeft(String name, ConversationId id) {
    if (left.put(name, id)) {
      world().record(new Observation.Left(world().millis(), name, prefix(id)));
    }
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
      outcome.filter(it -> !it.equals(Outcome.PENDING)).ifPresent(known -> onOutcome(name, known));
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
    core.conversations().stream().filter(it -> it.head().index() >= 0).forEach(this::onRead);
  }

  /** At once, so that the record can end with no more time passing. */
  public void describe() {
    for (Summary it : device.summaries()) {
      if (it.members().containsKey(device.user())) {
        // A role is listed until its rota is known, which a liar can put off.
        String text =
            Maps.filterKeys(new TreeMap<>(it.members()), user -> !user.isRole()).toString();
        // These rest on cut-offs, on which devices cannot come to agree once a chain is closed.
        if (it.restore().isEmpty()) {
          text += " " + it.title() + " unconfirmed " + it.unconfirmed().stream().sorted().toList();
        }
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
  public void onReceipt(Receipt receipt) {
    heardOf.add(receipt.conversation());
    super.onReceipt(receipt);
  }

  @Override
  protected String giverOf(Receipt receipt) {
    return device.twinReceipts().giverOf(receipt).orElseGet(() -> super.giverOf(receipt));
  }

  @Override
  public void onAlarm(ConversationId conversation, Alarm alarm) {

    // At once, since a crash may lose this call though the alarm stays on the disk.
    world().record(alarm(world().millis(), conversation, alarm));
  }

  @Override
  protected void onOutcome(String name, Outcome outcome) {
    device.onceDurable(() -> undecided.remove(name));
    if (outcome.equals(Outcome.UNKNOWN)) {
      record(at -> new Observation.Abandoned(at, name(), name, foundings.contains(name)));
    } else if (isChange.getOrDefault(name, false)) {
      String word = outcome instanceof Outcome.Refused it ? it.reason().name() : "saved";
      record(at -> new Observation.Changed(at, name, word));
    } else {
      super.onOutcome(name, outcome);
    }
  }

  @Override
  protected boolean show(Message message, boolean live) {
    // To a former member, who cannot see the order, an erased message is only unreadable.
    if (message.letter().isEmpty() && device.lacksBodyOf(message)) {
      showLocked(message);
      return true;
    }
    noteOldest(message.conversation());
    device.view(message.conversation()).ifPresent(this::noteSuccessor);
    boolean shown = super.show(message, live);
    if (shown
        && !live
        && device.authority().isRevoked(message.sender())
        && message.content().filter(Content::isRemark).isEmpty()) {
      record(
          at ->
              new Observation.Marked(
                  at, name(), Texts.sendOf(textOf(message)), message.disowned()));
    }
    return shown;
  }

  public void noteSuccessors() {
    device.views().forEach(this::noteSuccessor);
  }

  /** A later restore may lose it, together with the only device that has seen it. */
  private void noteSuccessor(View view) {
    view.access()
        .charter()
        .restored()
        .filter(_ -> successors.add(view.id()))
        .map(
            it ->
                new Observation.Continues(
                    world().millis(), prefix(view.id()), prefix(it.predecessor()), it.lastAgreed()))
        .ifPresent(world()::record);
  }

  private void noteOldest(ConversationId id) {
    long oldest = device.view(id).map(view -> view.origin().oldest()).orElse(0L);
    if (oldest != oldestOnRecord.getOrDefault(id, 0L)) {
      device.onceDurable(() -> oldestOnRecord.put(id, oldest));
      record(at -> new Observation.Holds(at, device.name(), prefix(id), oldest));
    }
  }

  @Override
  protected String name() {
    return device.name();
  }

  @Override
  protected void record(LongFunction<Observation> event) {
    device.onceDurable(() -> world().record(event.apply(world().millis())));
  }

  private World world() {
    return device.machine().world();
  }
}
