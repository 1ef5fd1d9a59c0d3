package org.chainmail.relay.space;

import java.util.Optional;
import org.chainmail.wire.relay.Failure;

/** Asked before a leader takes a write. */
public interface SpaceCheck {
  /** Why there is no room for it, if there is none. */
  Optional<Failure> refusalOf(Payer account);
}
