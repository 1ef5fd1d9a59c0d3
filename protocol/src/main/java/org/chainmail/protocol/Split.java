package org.chainmail.protocol;

import java.util.List;

/**
 * A member's word on whether the ward also goes on in another conversation, for those who are only
 * in this one. It changes no seat. It needs no proof, since any member could found such a rival.
 *
 * @param index how much of the other conversation the member had seen
 */
public record Split(ConversationId rival, long index, boolean goesOn, List<UserId> admins)
    implements Warrant {
  public Control.Members change() {
    return new Control.Members(List.of(), List.of()).under(this);
  }

  @Override
  public boolean allows(Control.Members change, Access access) {
    return change.isLike(change());
  }

  @Override
  public boolean isAuthentic(Trust trust) {
    return true;
  }

  @Override
  public Encoder write(Encoder out) {
    return rival.write(out.u8(9)).u64(index).bool(goesOn).list(admins, UserId::write);
  }

  static Split read(Decoder in) {
    return new Split(ConversationId.read(in), in.u64(), in.bool(), in.list(UserId::read));
  }
}
