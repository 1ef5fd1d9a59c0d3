package org.chainmail.lab.sim;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.chainmail.client.Item;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedAuthority;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.ListRole;

/** The staff's work with an on-call role and with the hospital's records. */
final class Duties {
  private static final UserId ROLE = new UserId("@cardiology");
  private static final int MOST_CALLERS = 2;
  private static final int MOST_DECREES = 6;

  private final SimulatedAuthority authority;
  private final SimulatedStaff staff;
  private final Actions actions;
  private final List<SimulatedDevice> callers = new ArrayList<>();
  private int decrees;

  Duties(SimulatedAuthority authority, SimulatedStaff staff, Actions actions) {
    this.authority = authority;
    this.staff = staff;
    this.actions = actions;
  }

  void changeRota(Dice dice) {
    if (++decrees > MOST_DECREES) {
      return;
    }
    List<UserId> people =
        staff.users().stream()
            .filter(user -> user.equals(staff.sister().user()) || dice.nextBoolean())
            .toList();
    authority.listRole(ROLE, people, dice.between(1, 3));
    UserId holder = dice.pick(people);
    Optional<UserId> backup = Optional.of(dice.pick(people)).filter(it -> !it.equals(holder));
    if (dice.oneIn(3)) {
      setShifts(people, dice);
    }
    world()
        .after(
            dice.millis(100, 2000),
            () ->
                staff
                    .sister()
                    .run(
                        core ->
                            core.roles()
                                .handOver(
                                    ROLE,
                                    OptionalLong.empty(),
                                    holder,
                                    backup,
                                    Callback.of(_ -> {}, _ -> {}))));
  }

  /** Short ones, with gaps. */
  private void setShifts(List<UserId> people, Dice dice) {
    ListRole.Builder order =
        ListRole.newBuilder().addAllPeople(Lists.transform(people, UserId::name));
    long free = authority.machine().wallMillis();
    for (int i = 0; i < 3; i++) {
      long from = free + (dice.nextBoolean() ? 0 : dice.nextLong(3000));
      free = from + 1 + dice.nextLong(5000);
      order.addShiftsBuilder().setFromMs(from).setToMs(free).setHolder(dice.pick(people).name());
    }
    authority.paging().setShifts(ROLE, order.build());
  }

  void call(SimulatedDevice device, Dice dice) {
    if (authority.directory().decrees().rota(ROLE).isEmpty()) {
      changeRota(dice);
    } else if (callers.size() < MOST_CALLERS) {
      callers.add(device);
      device.run(core -> core.roles().writeTo(ROLE, Callback.of(_ -> {}, _ -> {})));
    } else {
      SimulatedDevice caller = dice.pick(callers);
      caller.views().stream()
          .filter(view -> view.access().role().isPresent())
          .forEach(view -> callIn(view.id(), caller, device, dice));
    }
  }

  private void callIn(
      ConversationId id, SimulatedDevice caller, SimulatedDevice reader, Dice dice) {
    Actions.in(
        id,
        caller,
        (core, it) -> actions.send(caller, core, it, SendOptions.DEFAULT, 50, Content::asUrgent));
    world().after(dice.millis(100, 3000), () -> Actions.in(id, reader, Duties::acknowledge));
  }

  private static void acknowledge(DeviceCore core, Summary summary) {
    ConversationCore conversation = core.conversation(summary.id());
    long from = Math.max(summary.oldest(), summary.shown() - 3);
    Item.messagesIn(conversation.history().tryBetween(from, summary.shown()).orElse(List.of()))
        .stream()
        .filter(message -> message.content().filter(Content::urgent).isPresent())
        .forEach(
            urgent -> {
              conversation.acknowledge(urgent, SendWatcher.NONE);
              core.reaching().of(urgent, Callback.of(_ -> {}, _ -> {}));
            });
  }

  void keepRecords(Dice dice) {
    Optional<UserId> keeper =
        authority.directory().decrees().policy().flatMap(RecordsPolicy::keeper);
    if ((keeper.isEmpty() || dice.oneIn(5)) && ++decrees <= MOST_DECREES) {
      authority.nameKeeper(Optional.of(dice.pick(staff.users())));
      return;
    }
    Control hold = new Control.Hold(!dice.oneIn(4));
    staff.unrevoked().stream()
        .filter(device -> keeper.equals(Optional.of(device.user())))
        .findFirst()
        .filter(device -> !device.views().isEmpty())
        .ifPresent(
            device -> {
              ConversationId id = dice.pick(device.views()).id();
              device.run(
                  core -> core.conversation(id).change(hold, core.newSendId(), SendWatcher.NONE));
            });
  }

  private World world() {
    return authority.machine().world();
  }
}
