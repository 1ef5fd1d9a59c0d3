package org.chainmail.protocol;

/** The authority's word on a subject, which stands until one with a larger serial replaces it. */
public sealed interface Decree permits Rota, RecordsPolicy {
  /** Of the revocations that replace it. */
  UserId subject();

  long serial();

  Hash id();
}
