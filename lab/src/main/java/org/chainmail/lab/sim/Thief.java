package org.chainmail.lab.sim;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.Warrant;

/**
 * Whoever holds a revoked device, and a relay that still serves it, tries to let an outsider in.
 */
final class Thief {
  private static final UserId OUTSIDER = new UserId("outsider");
  private static final UserId OUTSIDERS_ROLE = new UserId("@outsiders");
  private static final Duration TO_LAND = Duration.ofMillis(100);

  private enum Move {
    WRITE,
    SEAT_THE_OUTSIDER,
    /** So that an admin's good device adds the rota. */
    SEAT_A_ROLE,
    /** It dismisses every admin, and the heir is an accomplice who seats the outsider. */
    MAKE_AN_HEIR
  }

  private final SimulatedServers site;
  private final SimulatedStaff staff;
  private final Actions actions;
  private final Secrecy secrecy;
  private final Dice dice;
  private final Certificate outsider;

  /** A member's further device, which is not revoked. */
  private final Signer accomplice;

  /** The servers must hear of the outsider before they stop listening to the authority. */
  Thief(SimulatedServers site, SimulatedStaff staff, Actions actions, Secrecy secrecy) {
    this.site = site;
    this.staff = staff;
    this.actions = actions;
    this.secrecy = secrecy;
    dice = site.world().dice().split();
    byte[] key = new WrappingKey(dice.bytes(WrappingKey.BYTES)).publicKey();
    outsider = site.authority().enrol(OUTSIDER.name(), key).certificate();
    accomplice = site.authority().enrol(staff.users().get(1).name(), key);
    site.authority().listRole(OUTSIDERS_ROLE, List.of(OUTSIDER), 60);
  }

  void use(SimulatedDevice stolen) {
    Move move = dice.pick(List.of(Move.values()));
    if (move == Move.WRITE || !secrecy.isKnownToAllAsRevoked(stolen)) {
      actions.inAnyConversation(stolen, actions.burst(stolen, 1));
      return;
    }
    site.world().recordFault("the thief of %s will %s".formatted(stolen.name(), move));
    secrecy.keepAllFrom(outsider);
    // What the stolen device itself would hand over, the thief has anyway.
    stolen.machine().unplug();
    ChainState ward = staff.sister().views().getFirst().chain();
    if (move == Move.MAKE_AN_HEIR) {
      makeAnHeir(stolen, ward);
    } else {
      connect(stolen.signer())
          .post(ward, List.of(seating(move == Move.SEAT_A_ROLE ? OUTSIDERS_ROLE : OUTSIDER)));
      site.world().runFor(TO_LAND);
    }
  }

  private void makeAnHeir(SimulatedDevice stolen, ChainState ward) {
    List<Control.Seat> plain =
        ward.access().members().keySet().stream()
            .map(user -> new Control.Seat(user, false))
            .toList();
    ModifiedDevice heir = connect(accomplice);
    ModifiedDevice thief = connect(stolen.signer());
    Control vacancy = new Warrant.Vacancy().change(accomplice.certificate().subject());
    ChainState next = thief.post(ward, List.of(new Control.Members(List.of(), plain), vacancy));
    site.world().runFor(Duration.ofMillis(2));
    heir.post(next, List.of(seating(OUTSIDER)));
    site.world().runFor(TO_LAND);
    if (dice.pick(List.of(true, false))) { // That must not let in whomever the heir added before.
      site.authority().confirmAdmin(ward.conversation(), accomplice.certificate().subject());
    }
  }

  private ModifiedDevice connect(Signer signer) {
    ModifiedDevice device = new ModifiedDevice(site, signer, site.relay().addresses().getFirst());
    site.world().runFor(TO_LAND);
    return device;
  }

  private static Control seating(UserId user) {
    return new Control.Members(List.of(), List.of(new Control.Seat(user, false)));
  }
}
