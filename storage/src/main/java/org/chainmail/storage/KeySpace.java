package org.chainmail.storage;

/** A kind of record, which lives in one of a {@link Database}'s column families. */
public interface KeySpace {
  /** The family's place in the list that the database was opened with. */
  int family();
}
