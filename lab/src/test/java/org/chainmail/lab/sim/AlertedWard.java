package org.chainmail.lab.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Message;
import org.chainmail.client.content.Alert;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.content.AlertState.Stage;
import org.chainmail.client.content.Content;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Done;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedPaging;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.PushSubscription;

/** A laboratory that alerts a ward, and a role whose people cannot read that ward. */
class AlertedWard extends DisasterWard {
  static final UserId ROLE = new UserId("@cardiology");
  static final Duration PATIENCE = Duration.ofMinutes(2);

  final SimulatedPaging paging = site.authority().paging();
  final SimulatedDevice lab;
  final SimulatedDevice registrar;
  final SimulatedDevice consultant;
  final Alert withRole;

  /** What the laboratory's listener has been told. */
  final List<Stage> told = new ArrayList<>();

  AlertedWard(long seed) {
    super(seed);
    site.openDesk();
    // A device is told of the authority when it connects.
    List.of(sister, doctor, nurse).forEach(device -> device.cutFrom(ServerRole.RELAY));
    lab = enrol("lab");
    registrar = enrol("registrar");
    consultant = enrol("consultant");
    site.authority().listRole(ROLE, List.of(registrar.user(), consultant.user()), 300);
    settle();
    site.authority()
        .handOver(
            Handover.Request.sign(
                ROLE,
                Head.ZERO,
                registrar.user(),
                Optional.of(consultant.user()),
                now(registrar, DeviceCore::signer)));
    add(lab);
    withRole =
        Alert.USUAL.after(PATIENCE).then(now(registrar, it -> it.roles().own()).getFirst().name());
    lab.run(it -> it.alerts().follow((_, state) -> told.add(state.stage())));
  }

  final void add(SimulatedDevice newcomer) {
    change(
        sister, new Control.Members(List.of(), List.of(new Control.Seat(newcomer.user(), false))));
  }

  Message alert(String words, Alert terms) {
    return say(Content.of(words).asAlert(terms));
  }

  Message say(Content content) {
    post(lab, content);
    return held(lab).stream()
        .filter(it -> it.content().filter(said -> !said.isRemark()).isPresent())
        .toList()
        .getLast();
  }

  AlertState take(SimulatedDevice device, Message alert) {
    AlertState state = await(device, (it, result) -> it.alerts().take(alert, result));
    settle();
    return state;
  }

  void giveBack(SimulatedDevice device, Message alert) {
    this.<AlertState>await(device, (it, result) -> it.alerts().giveBack(alert, result));
    settle();
  }

  AlertState stateOn(SimulatedDevice device, Message alert) {
    return now(device, it -> it.alerts().stateOf(alert)).orElseThrow();
  }

  void goOffDuty(SimulatedDevice device) {
    long until = site.authority().machine().wallMillis() + Duration.ofHours(8).toMillis();
    this.<Done>await(device, (it, done) -> it.attention().goOffDuty(until, Optional.empty(), done));
  }

  void comeOnDuty(SimulatedDevice device) {
    this.<Done>await(device, (it, done) -> it.attention().goOffDuty(0, Optional.empty(), done));
  }

  /** As the page does when it is opened. */
  void look(SimulatedDevice phone) {
    PushSubscription none = PushSubscription.newBuilder().setEveryMessage(true).build();
    this.<Done>await(phone, (it, done) -> it.wakeThrough(none, done));
    settle();
  }

  /** The logins of those whom the authority is calling. */
  List<String> calledFor(Message call) {
    return Stream.of("sister", "doctor", "nurse", "locum", "lab", "registrar", "consultant")
        .filter(it -> paging.calling(new UserId(it)).contains(call.hash()))
        .toList();
  }

  /** All but remarks, in the registrar's conversations. */
  List<Message> toTheRole() {
    return now(registrar, DeviceCore::conversationIds).stream()
        .flatMap(id -> messagesOn(registrar, id).stream())
        .filter(it -> it.content().filter(said -> !said.isRemark()).isPresent())
        .toList();
  }

  void acknowledge(SimulatedDevice device, Message call) {
    post(device, call.conversation(), Content.acknowledging(call), PATIENT);
  }
}
