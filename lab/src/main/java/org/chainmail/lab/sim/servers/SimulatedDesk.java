package org.chainmail.lab.sim.servers;

import com.google.common.collect.Lists;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.lab.sim.world.SimulatedProcess;
import org.chainmail.lab.sim.world.SimulatedThread;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.DeviceRecord;
import org.chainmail.wire.authority.Enrolled;
import org.chainmail.wire.authority.People;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.Signed;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Gate;

/** Answers what devices ask the authority. It grants whatever is in order, and trusts the asker. */
final class SimulatedDesk implements Gate {
  private final SimulatedAuthority authority;

  private SimulatedDesk(SimulatedAuthority authority) {
    this.authority = authority;
  }

  /** On each host that is down. */
  static void open(SimulatedAuthority authority, Network network) {
    authority.hosts().stream()
        .filter(host -> host.process() == null)
        .forEach(host -> open(host.start(), authority, network));
  }

  private static void open(
      SimulatedProcess process, SimulatedAuthority authority, Network network) {
    SimulatedThread thread = process.newThread();
    network.listen(process, _ -> thread, new SimulatedDesk(authority));
  }

  @Override
  public FrameHandler admit(Connection connection, Certificate device) throws Disconnect {
    if (authority.isRevoked(device)) {
      throw new Disconnect(Disconnect.Reason.REVOKED, device + " is revoked");
    }
    return new FrameHandler() {
      @Override
      public void onFrame(ByteBuf frame) throws IOException {
        AuthorityRequest request = AuthorityRequest.parseFrom(frame.nioBuffer());
        AuthorityReply.Builder reply = answer(request, device);
        if (!request.hasTime()
            && authority.hosts().stream().noneMatch(authority.machine()::reaches)) {
          // The worst that an election does: the change stands, and its asker is not told.
          throw new Disconnect(Disconnect.Reason.UNAVAILABLE, "the authority has no leader");
        }
        connection.send(reply.setRequest(request.getRequest()).build());
      }

      @Override
      public void onClose(Disconnect why) {}
    };
  }

  private AuthorityReply.Builder answer(AuthorityRequest request, Certificate device) {
    AuthorityReply.Builder reply = AuthorityReply.newBuilder();
    return switch (request.getKindCase()) {
      case TIME -> reply.setTimeMs(authority.machine().wallMillis());
      case REVOCATIONS_FROM ->
          reply.setRevocationList(
              Protos.revocationList(authority.revocationsFrom(request.getRevocationsFrom())));
      case DIRECTIONS ->
          reply.setEnrolled(
              Enrolled.newBuilder()
                  .addAllWitnesses(
                      Lists.transform(authority.witnesses(), it -> it.address().toString())));
      case WAKE, MUTE, GO_OFF_DUTY, ATTENTION_BACK, SUMMONS_OF, OWN_SUMMONSES ->
          authority.paging().answer(request, device.subject());
      case PUSH_SUBSCRIPTION -> {
        authority.subscribe(device);
        yield reply.setDone(true);
      }
      case DUTIES_OF ->
          reply.setDecreed(authority.directory().decrees().dutiesOf(request.getDutiesOf()));
      case KEEP_HEADS -> reply.setDone(true);
      case HAND_OVER -> handOver(Handover.Request.decode(request.getHandOver().toByteArray()));
      case REDEEM -> {
        byte[] key = request.getRedeem().getEncryptionKey().toByteArray();
        Certificate spare = authority.addSpareKey(device.subject(), key);
        yield reply.setEnrolled(Enrolled.newBuilder().setCertificate(Protos.bytes(spare.encode())));
      }
      case PERSON -> reply.setPeople(People.newBuilder().addPeople(describe(device.subject())));
      case REVOKE -> {
        Hash id = Protos.hash(request.getRevoke().getCertificate());
        authority.directory().retiredSpareKeys(device.subject()).stream()
            .filter(spare -> spare.id().equals(id))
            .toList()
            .forEach(authority::deleteRetired);
        yield reply.setDone(true);
      }
      default -> reply.setRefused("a simulation does not answer that");
    };
  }

  private PersonRecord.Builder describe(UserId user) {
    PersonRecord.Builder person = PersonRecord.newBuilder().setUser(user.name());
    for (Certificate own : authority.directory().devicesAndRetiredKeys(user)) {
      person.addDevices(
          DeviceRecord.newBuilder()
              .setId(Protos.bytes(own.id()))
              .setSpareKey(own.isSpareKey())
              .setExposed(authority.isRevoked(own)));
    }
    return person;
  }

  private AuthorityReply.Builder handOver(Handover.Request request) {
    Optional<Handover> last = authority.directory().decrees().newestHandover(request.role());
    if (last.isPresent() && Arrays.equals(last.get().request().encode(), request.encode())) {
      return AuthorityReply.newBuilder()
          .setSigned(Signed.newBuilder().addRecords(Protos.bytes(last.get().encode())));
    }
    return last.map(Handover::head).orElse(Head.ZERO).equals(request.previous())
        ? AuthorityReply.newBuilder()
            .setSigned(
                Signed.newBuilder().addRecords(Protos.bytes(authority.handOver(request).encode())))
        : AuthorityReply.newBuilder().setRefused("the role has just been handed over");
  }
}
