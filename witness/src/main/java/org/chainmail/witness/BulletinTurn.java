package org.chainmail.witness;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sessions that get their bulletins at the same moment of each round.
 *
 * <p>Their notices lie in one tray until a session is needed. Filing one so touches the end of an
 * array, where handing it over at once would touch a session that has long left the processor's
 * caches.
 */
final class BulletinTurn {
  /** Several times what a round brings at the peak. A full tray is handed out early. */
  private static final int TRAY = 8192;

  private final IntObjectMap<DeviceSession> sessions = new IntObjectHashMap<>();
  private final int[] addressees = new int[TRAY];
  private final List<EncodedNotice> notices = new ArrayList<>();

  void add(DeviceSession session) {
    sessions.put(session.id(), session);
  }

  /** Returns whether it was here. */
  boolean remove(DeviceSession session) {
    return sessions.remove(session.id()) != null;
  }

  void file(int session, EncodedNotice notice) {
    if (notices.size() == TRAY) {
      handOut();
    }
    addressees[notices.size()] = session;
    notices.add(notice);
  }

  /** With all that has been filed for it. Null if it has left. */
  @Nullable DeviceSession session(int id) {
    handOut();
    return sessions.get(id);
  }

  /** With all that has been filed for them. */
  Collection<DeviceSession> sessions() {
    handOut();
    return sessions.values();
  }

  void handOut() {
    for (int i = 0; i < notices.size(); i++) {
      DeviceSession session = notices.get(i).isSuperseded() ? null : sessions.get(addressees[i]);
      if (session != null) {
        session.take(notices.get(i));
      }
    }
    notices.clear();
  }
}
