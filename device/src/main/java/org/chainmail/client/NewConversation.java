package org.chainmail.client;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/** A conversation to found. The founder is always a member and an admin. */
public record NewConversation(
    String title, List<Control.Seat> members, Optional<Control.Predecessor> predecessor) {
  public static final int TITLE_BYTES = 1024;

  public NewConversation {
    requireTitle(title);
    members = List.copyOf(members);
  }

  public static void requireTitle(String title) {
    if (Payload.utf8(title).length > TITLE_BYTES) {
      throw new MalformedException("a title is " + TITLE_BYTES + " bytes at most");
    }
  }

  /** The founder will be the only admin. */
  public static NewConversation of(String title, Collection<UserId> members) {
    return seating(title, members, false);
  }

  public static NewConversation ofAdmins(String title, Collection<UserId> members) {
    return seating(title, members, true);
  }

  private static NewConversation seating(String title, Collection<UserId> users, boolean admin) {
    List<Control.Seat> seats = users.stream().map(user -> new Control.Seat(user, admin)).toList();
    return new NewConversation(title, seats, Optional.empty());
  }
}
