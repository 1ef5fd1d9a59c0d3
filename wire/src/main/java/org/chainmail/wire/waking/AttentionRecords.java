package org.chainmail.wire.waking;

import com.google.protobuf.ByteString;
import java.util.Optional;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Mutes;
import org.chainmail.protocol.OffDuty;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.UserAttention;

/** One user's signed records. Of two of a kind the newer stands, whoever holds it. */
public record AttentionRecords(Optional<Mutes> mutes, Optional<OffDuty> offDuty) {
  public static final AttentionRecords NONE =
      new AttentionRecords(Optional.empty(), Optional.empty());

  public static AttentionRecords of(UserAttention user) {
    return new AttentionRecords(
        present(user.getMutes()).map(Mutes::decode),
        present(user.getOffDuty()).map(OffDuty::decode));
  }

  public AttentionRecords withNewerOf(AttentionRecords other) {
    return new AttentionRecords(
        other.mutesSerial() > mutesSerial() ? other.mutes : mutes,
        other.offDutySerial() > offDutySerial() ? other.offDuty : offDuty);
  }

  public boolean lacksAnyOf(AttentionRecords other) {
    return other.mutesSerial() > mutesSerial() || other.offDutySerial() > offDutySerial();
  }

  /** Those that the authority signed for this user, with the key that it has now. */
  public AttentionRecords authenticFor(UserId user, Trust trust) {
    return new AttentionRecords(
        mutes.filter(it -> it.user().equals(user) && it.isAuthentic(trust)),
        offDuty.filter(it -> it.user().equals(user) && it.isAuthentic(trust)));
  }

  public long sumOfSerials() {
    return mutesSerial() + offDutySerial();
  }

  public UserAttention.Builder toMessage(UserId user) {
    UserAttention.Builder message = UserAttention.newBuilder().setUser(user.name());
    mutes.ifPresent(it -> message.setMutes(Protos.bytes(it.encode())));
    offDuty.ifPresent(it -> message.setOffDuty(Protos.bytes(it.encode())));
    return message.setSerial(Math.max(mutesSerial(), offDutySerial()));
  }

  private long mutesSerial() {
    return mutes.map(Mutes::serial).orElse(0L);
  }

  private long offDutySerial() {
    return offDuty.map(OffDuty::serial).orElse(0L);
  }

  private static Optional<byte[]> present(ByteString field) {
    return Optional.of(field).filter(it -> !it.isEmpty()).map(ByteString::toByteArray);
  }
}
