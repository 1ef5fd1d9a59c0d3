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
  ERASE,
  RENAME,
  HOLD;

  static final List<Kind> BY_CODE = List.of(values());

  /** Whether entries of this kind are links of the roster, which every joiner verifies. */
  public boolean changesRoster() {
    return this == MEMBERS || this == REVOKE || this == RENAME;
  }

  int code() {
    return BY_CODE.indexOf(this);
  }
}
