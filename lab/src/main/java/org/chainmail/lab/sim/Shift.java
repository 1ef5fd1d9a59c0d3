package org.chainmail.lab.sim;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.heads.Compared;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.chaos.devices.Texts;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.liar.LaterForm;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.UserId;

/** What the staff do. As with mishaps, a run has only some kinds of deed besides plain sends. */
final class Shift {

  private static final int MOST_NEW_DEVICES = 4;

  private static final long CONFIRMATION_GAP_MILLIS = 1000;

  /** It takes three at most, and as many again if one side is restored meanwhile. */
  private static final int MOST_CODES = 8;

  /** Past this a new device joins at a checkpoint. */
  private static final int LONG_HISTORY = 2 * Limits.CHECKPOINT_INTERVAL + 60;

  enum Deed {
    STRICT_SEND,
    CANCELLED_SEND,
    LARGE_SEND,
    /** A message with a small file. */
    FILE,
    /** Every member sends at once. */
    RACE,
    /** One device queues up to 150 messages. */
    BURST,
    FOUNDING,
    REMOVAL,
    ADDITION,
    LEAVING,
    NEW_DEVICE,
    /** The device goes on running, and its user gets another. */
    REVOCATION,
    /** A device drops its connections for a while. */
    SUSPENSION,
    /** A device is given an older copy of its folder. */
    RESTORE,
    /** A user opens a conversation, which has its heads checked with the witness. */
    LOOK,
    /** A user scrolls back to the start. */
    SCROLL,
    CATCH_UP,
    RENAMING,
    /** A member becomes an admin, or ceases to be one. */
    RIGHTS,
    /** A user leaves the hospital, and devices drop them from each conversation by themselves. */
    DEPARTURE,
    /** Two devices compare their heads directly. */
    COMPARISON,
    READ_MARK,
    /** An admin has the relay erase the older messages' bodies. */
    ERASURE,
    /** A device is closed in good order, and opened again. */
    REOPENING,
    /** An on-call role gets a new rota, and somebody on it takes the role. */
    ROTA,
    /** An urgent message to a role, which is acknowledged or else goes on to the backup. */
    CALL,
    /** The hospital names another records keeper, or the keeper places or lifts a legal hold. */
    RECORDS,
    /** A message with an extension, or a correction. */
    REVISION,
    POCKET,
    /** A device meets a form of a later level, and is updated after a while. */
    UPDATE,
    /** A user adds a spare key, or signs in at a shared PC or recovers a new device with one. */
    SPARE_KEY
  }

  private final World world;
  private final SimulatedStaff staff;
  private final Actions actions;
  private final Revisions revisions;
  private final Duties duties;
  private final SpareKeyring spareKeys;
  private final Dice dice;
  private final List<Deed> deeds;
  private final long sendGapMillis;
  private final long deedGapMillis;
  private final Interruptions interruptions;

  private int newDevices;

  private boolean over;

  /** In a short history nobody joins at a checkpoint, and so nobody needs a witness. */
  Shift(
      SimulatedServers site,
      SimulatedStaff staff,
      Actions actions,
      Duties duties,
      boolean shortHistory) {
    this.actions = actions;
    world = site.world();
    revisions = new Revisions(world, actions);
    this.duties = duties;
    spareKeys = new SpareKeyring(site.authority(), staff);
    this.staff = staff;
    interruptions = new Interruptions(world);
    dice = world.dice().split();
    deeds =
        Stream.of(Deed.values())
            .filter(deed -> dice.nextBoolean() && !(shortHistory && deed == Deed.BURST))
            .toList();
    sendGapMillis =
        dice.spread(shortHistory ? 100 : 15, 1000) * Math.max(1, staff.users().size() / 8);
    deedGapMillis = dice.spread(150, 2000) * Math.max(1, staff.users().size() / 8);
  }

  /** Founds the first conversation, of everybody. */
  void openWard() {
    actions.found(staff.sister(), staff.users(), !dice.oneIn(4));
  }

  /** So that every run has saved something. */
  void greet() {
    actions.inAnyConversation(staff.sister(), actions.burst(staff.sister(), 1));
  }

  /** A device is revoked, and nobody writes until the witness has told all. */
  SimulatedDevice steal() {
    SimulatedDevice stolen = anyDevice();
    revoke(stolen);
    world.runFor(dice.millis(3000, 10_000));
    return stolen;
  }

  /** A device is away while so many messages are saved, and writes as soon as it is back. */
  void buildBacklog(int messages) {
    SimulatedDevice sister = staff.sister();
    SimulatedDevice away = staff.devices().getLast();
    ConversationId ward = staff.conversations().getFirst();
    away.run(DeviceCore::suspend);
    Actions.in(
        ward,
        sister,
        (core, summary) -> {
          for (int i = 0; i < messages; i++) {
            actions.send(
                sister, core, summary, SendOptions.DEFAULT.withExpiry(Duration.ofHours(1)), 50);
          }
        });
    world.runFor(Duration.ofSeconds(1));
    world.runUntil(() -> !sister.recorder().hasUndecided(), Duration.ofHours(1));
    away.run(DeviceCore::resume);
    Actions.in(ward, away, actions.burst(away, 2));
  }

  void begin(boolean longHistory) {
    repeat(sendGapMillis, this::chat);
    if (!deeds.isEmpty()) {
      repeat(deedGapMillis, () -> perform(dice.pick(deeds)));
    }
    if (longHistory && !staff.conversations().isEmpty()) {
      writeLongHistory();
    }
  }

  /** Some time from now, when her device may have the evidence. */
  void continueAfterFork() {
    SimulatedDevice sister = staff.sister();
    world.after(
        dice.millis(5000, 30_000),
        () ->
            actions.inAnyConversation(
                sister,
                (core, it) ->
                    core.conversation(it.id())
                        .continueInSuccessor(core.newSendId(), SendWatcher.NONE)));
  }

  void calmDown() {
    interruptions.calmDown();
    repeat(CONFIRMATION_GAP_MILLIS, this::confirmMembers);
  }

  void end() {
    over = true;
  }

  private void repeat(long meanGapMillis, Runnable deed) {
    world.after(
        Duration.ofNanos(dice.nextLong(2_000_000 * meanGapMillis)),
        () -> {
          if (!over) {
            deed.run();
            repeat(meanGapMillis, deed);
          }
        });
  }

  private void chat() {
    SimulatedDevice device = anyDevice();
    actions.inAnyConversation(device, actions.burst(device, 1));
    if (dice.oneIn(10)) {
      device.run(device.recorder()::readHeads);
    }
  }

  private void perform(Deed deed) {
    SimulatedDevice device = anyDevice();
    UserId other = dice.pick(staff.users());
    Dice own = dice.split();
    switch (deed) {
      case STRICT_SEND ->
          actions.inAnyConversation(
              device, (core, it) -> actions.send(device, core, it, SendOptions.STRICT, 50));
      case CANCELLED_SEND ->
          actions.inAnyConversation(device, (core, it) -> cancel(device, core, it, own));
      case LARGE_SEND ->
          actions.inAnyConversation(
              device,
              (core, it) ->
                  actions.send(device, core, it, SendOptions.DEFAULT, largeLength(device, own)));
      case FILE -> actions.inAnyConversation(device, (core, it) -> sendFile(device, core, it, own));
      case RACE -> race(own);
      case BURST ->
          actions.inAnyConversation(device, actions.burst(device, (int) own.spread(2, 150)));
      case FOUNDING ->
          actions.found(
              device, staff.users().stream().filter(_ -> own.oneIn(2)).toList(), own.nextBoolean());
      case REMOVAL ->
          actions.inAnyConversation(device, actions.change(device, List.of(other), List.of()));
      case ADDITION ->
          actions.inAnyConversation(device, actions.change(device, List.of(), List.of(other)));
      case LEAVING ->
          actions.inAnyConversation(
              device, actions.change(device, List.of(device.user()), List.of()));
      case NEW_DEVICE -> enrol(other);
      case REVOCATION -> revoke(device);
      case SUSPENSION -> interruptions.suspend(device, own.millis(20, 10_000));
      case RESTORE -> interruptions.restore(device, own.millis(100, 5000));
      case CATCH_UP ->
          actions.inAnyConversation(device, (core, it) -> device.recorder().catchUp(core, it.id()));
      case ERASURE -> actions.inAnyConversation(device, (core, it) -> erase(device, core, it, own));
      case REOPENING -> interruptions.reopen(device, own.millis(20, 8000));
      case RENAMING -> actions.inAnyConversation(device, (core, it) -> rename(device, core, it));
      case RIGHTS ->
          actions.inAnyConversation(
              device,
              (core, it) ->
                  actions.setRights(device, core, it, new Control.Seat(other, own.nextBoolean())));
      case REVISION ->
          actions.inAnyConversation(device, (core, it) -> revisions.revise(device, core, it, own));
      case UPDATE ->
          interruptions.outgrow(
              device, own.pick(List.of(LaterForm.values())), own.millis(100, 8000));
      case POCKET -> new Pockets(world, actions).use(device, other, own);
      case DEPARTURE -> dismiss(other);
      case ROTA -> duties.changeRota(own);
      case CALL -> duties.call(device, own);
      case RECORDS -> duties.keepRecords(own);
      case SPARE_KEY -> spareKeys.use(device, own);
      case COMPARISON -> {
        SimulatedDevice colleague = anyDevice();
        if (!colleague.equals(device)) {
          actions.inAnyConversation(
              device,
              (core, it) ->
                  compare(it.id(), core.heads().code(it.id()), colleague, device, MOST_CODES));
        }
      }
      case READ_MARK ->
          actions.inAnyConversation(
              device,
              (core, it) ->
                  core.conversation(it.id())
                      .readMarks()
                      .relay()
                      .put(own.bytes(8), Callback.of(_ -> {}, _ -> {})));
      case LOOK -> actions.inAnyConversation(device, (core, it) -> core.heads().watch(it.id()));
      case SCROLL ->
          actions.inAnyConversation(
              device,
              (core, it) ->
                  core.conversation(it.id()).history().from(0, 20, Callback.of(_ -> {}, _ -> {})));
    }
  }

  /** A run that takes over half a second to send again has to wait for a lull. */
  private static int largeLength(SimulatedDevice device, Dice own) {
    return (int) own.spread(500, SimulatedStaff.isDistant(device) ? 2000 : 100_000);
  }

  private SimulatedDevice anyDevice() {
    return dice.pick(staff.devices());
  }

  private void sendFile(SimulatedDevice device, DeviceCore core, Summary summary, Dice own) {
    Consumer<Attachment> send =
        file ->
            Actions.in(
                summary.id(),
                device,
                (later, it) ->
                    actions.send(
                        device, later, it, SendOptions.DEFAULT, 50, text -> text.with(file)));
    core.conversation(summary.id())
        .chunks()
        .upload(
            new OutgoingFile("notes.txt", "text/plain", new byte[own.between(1, 2000)]),
            Callback.of(send, _ -> {}));
  }

  private void cancel(SimulatedDevice device, DeviceCore core, Summary summary, Dice own) {
    String name = actions.send(device, core, summary, SendOptions.DEFAULT, 50);
    world.after(
        own.millis(1, 2000),
        () ->
            device.run(
                later -> {
                  world.record(new Observation.Cancelling(world.millis(), name));
                  later.conversation(summary.id()).cancel(Texts.idOf(name));
                  if (own.oneIn(3)) {
                    Actions.in(
                        summary.id(),
                        device,
                        (now, it) -> actions.send(device, now, it, SendOptions.STRICT, 50));
                  }
                }));
  }

  private void erase(SimulatedDevice device, DeviceCore core, Summary summary, Dice own) {
    long before = own.nextBoolean() ? summary.shown() + 1 : own.nextLong(summary.shown() + 1);
    actions.post(device, core, summary, new Control.Erase(before));
  }

  private void rename(SimulatedDevice device, DeviceCore core, Summary summary) {
    String name = actions.nextName();
    core.conversation(summary.id())
        .rename(name, Texts.idOf(name), device.recorder().watchChange(name));
  }

  private void dismiss(UserId user) {
    if (!user.equals(staff.sister().user()) && staff.users().size() > 3) {
      staff.dismiss(user);
    }
  }

  /** The code goes to and fro for as long as there is an answer. */
  private void compare(
      ConversationId id,
      String code,
      SimulatedDevice reader,
      SimulatedDevice author,
      int codesLeft) {
    if (codesLeft == 0) {
      world.record(new Observation.Trouble(world.millis(), author.name(), "a comparison goes on"));
      return;
    }
    Callback<Compared> answer =
        Callback.of(
            it -> {
              if (!it.finished()) {
                compare(id, it.reply().text(), author, reader, codesLeft - 1);
              }
            },
            _ -> {});
    world.after(
        Duration.ofMillis(200),
        () -> Actions.in(id, reader, (core, _) -> core.heads().paste(code, answer)));
  }

  private void race(Dice own) {
    List<ConversationId> all = staff.conversations();
    if (!all.isEmpty()) {
      actions.race(own.pick(all));
    }
  }

  /** Every member's device sends one message to every conversation. */
  void everyoneWrites() {
    for (ConversationId id : staff.conversations()) {
      List<SimulatedDevice> writers = staff.unrevoked();
      writers.stream()
          .limit(12)
          .forEach(device -> Actions.in(id, device, actions.burst(device, 1)));
    }
  }

  private void writeLongHistory() {
    SimulatedDevice sister = staff.sister();
    ConversationId ward = staff.conversations().getFirst();
    Actions.in(ward, sister, actions.burst(sister, LONG_HISTORY));
    joinOnceLong(ward, dice.pick(staff.users()));
  }

  /** A new device opens the ward at once, as its user would. */
  private void joinOnceLong(ConversationId ward, UserId user) {
    if (staff.sister().view(ward).filter(it -> it.head().index() >= LONG_HISTORY).isPresent()) {
      if (staff.users().contains(user)) {
        SimulatedDevice joiner = staff.enrol(user);
        joiner.run(core -> joiner.recorder().readNewest(core, ward));
      }
    } else {
      world.after(
          Duration.ofMillis(500),
          () -> {
            if (!over) {
              joinOnceLong(ward, user);
            }
          });
    }
  }

  /** As the page asks an admin to, for whoever only a revoked device had added. */
  void confirmMembers() {
    for (ConversationId id : staff.conversations()) {
      staff.unrevoked().stream()
          .filter(
              device ->
                  device
                      .view(id)
                      .filter(view -> Actions.isConfirmedAdmin(view, device.user()))
                      .isPresent())
          .findFirst()
          .ifPresent(
              admin -> Actions.in(id, admin, (core, summary) -> confirm(admin, core, summary)));
    }
  }

  private void confirm(SimulatedDevice admin, DeviceCore core, Summary summary) {
    List<UserId> known = staff.users().stream().filter(summary.unconfirmed()::contains).toList();
    List<UserId> roles = summary.unconfirmed().stream().filter(UserId::isRole).toList();
    if (!known.isEmpty() && summary.restore().isEmpty() && !admin.recorder().hasUndecided()) {
      actions.change(admin, roles, known).accept(core, summary);
    }
    List<UserId> awaited = removalsAwaitedFrom(admin, summary.id());
    if (!awaited.isEmpty() && summary.restore().isEmpty() && !admin.recorder().hasUndecided()) {
      // Nobody on a rota can be removed by hand, so they are confirmed.
      boolean confirms = summary.duty().isPresent();
      actions
          .change(admin, confirms ? List.of() : awaited, confirms ? awaited : List.of())
          .accept(core, summary);
    }
  }

  /**
   * Those whom only other devices know a restore to have let back in. Their users ask the admin.
   */
  private List<UserId> removalsAwaitedFrom(SimulatedDevice admin, ConversationId id) {
    return staff.unrevoked().stream()
        .filter(device -> device.recorder().hasUndecided())
        .flatMap(device -> device.intrudersIn(id).stream())
        .filter(user -> !admin.intrudersIn(id).contains(user))
        .distinct()
        .toList();
  }

  private boolean enrol(UserId user) {
    boolean allowed = !over && staff.users().contains(user) && ++newDevices <= MOST_NEW_DEVICES;
    if (allowed) {
      staff.enrol(user);
    }
    return allowed;
  }

  private void revoke(SimulatedDevice device) {
    if (!device.equals(staff.sister()) && !device.isRevoked() && enrol(device.user())) {
      staff.revoke(device);
    }
  }

  @Override
  public String toString() {
    return "a send every %d ms, and every %d ms one of %s"
        .formatted(sendGapMillis, deedGapMillis, deeds);
  }
}
