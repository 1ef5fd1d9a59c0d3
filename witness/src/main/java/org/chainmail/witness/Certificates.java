package org.chainmail.witness;

import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;

/** Holds each certificate once. Repeated in every conversation, they were half of its bytes. */
interface Certificates {
  /** Gives its id. */
  Hash keep(Certificate certificate);

  /** Throws {@link org.chainmail.protocol.MalformedException} if it was not kept. */
  Certificate get(Hash id);
}
