package org.chainmail.device.link;

import java.util.Optional;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Revocation;
import org.chainmail.wire.relay.RelayFrame;

/** The rest of a device, which waits for nothing and heeds nothing. */
class IgnoredEvents implements RelayConnection.Events {
  @Override
  public void onConnected() {}

  @Override
  public void onSwitched() {}

  @Override
  public void onSettled() {}

  @Override
  public void onDisconnected() {}

  @Override
  public void onStranded() {}

  @Override
  public void onFrame(RelayFrame frame) {}

  @Override
  public boolean isWaiting() {
    return false;
  }

  @Override
  public Level supportedLevel() {
    return Level.NEWEST;
  }

  @Override
  public Optional<Revocation> signedLevelAbove(Level known) {
    return Optional.empty();
  }
}
