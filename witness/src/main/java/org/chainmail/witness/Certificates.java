package org.chainmail.witness;

import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;

/** Holds each certificate once. Repeated in every conversation, they were half of its bytes. */
interface Certificates {
  /** Gives its id. */
  Hash keep(Certificate certificate);

  /** It must have been kept. */
  Certificate get(Hash id);
}
