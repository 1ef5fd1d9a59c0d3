package org.chainmail.protocol;

import java.util.List;

/** What an entry does. The order gives the codes of the encoding. */
public enum Kind {
  FOUND,
  MESSAGE,
  MEMBERS,
  EPOCH,
  REVOKE,
  VOID,
  ERASE;

  static final List<Kind> BY_CODE = List.of(values());

  /** Whether entries of this kind change the roster after its founding. */
  public boolean changesRoster() {
    return this == MEMBERS || this == REVOKE;
  }

  int code() {
    return BY_CODE.indexOf(this);
  }
}
