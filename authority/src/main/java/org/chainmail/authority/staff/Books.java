package org.chainmail.authority.staff;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.Suspension;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.directory.DirectoryState;

/** What this package needs of the ledger, whose lock the caller holds. */
public interface Books extends Recognition.Known {
  DirectoryState directory();

  Logins logins();

  Profiles profiles();

  Groups groups();

  long nowMillis();

  /** Throws if the authority would not carry it out. */
  void check(Order order) throws AuthorityRefusal;

  /** Throws if it cannot be shown as a name. */
  void checkName(String owner, String name) throws AuthorityRefusal;

  Revocation sign(UserId user, Suspension suspension);

  /** All or none, with a line in the operators' log. */
  void commit(Step step, String action) throws IOException;

  /** What is to change together, and the words for it. */
  record Step(List<Order> orders, List<DirectoryChange.Builder> records, List<String> deeds) {
    Step() {
      this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }

    DirectoryChange.Builder newRecord() {
      records.add(DirectoryChange.newBuilder());
      return records.getLast();
    }
  }
}
