package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.client.store.View;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.roster.RevocationNews;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Level;
import org.junit.jupiter.api.Test;

/** Work is counted in the bytes allocated, since a pass over the steps allocates for each. */
class LongRosterTest {
  private static final RevocationNews NEWS = new RevocationNews(_ -> false, true, Level.NEWEST);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Test
  void aChangeOfMembersCostsNoMoreForThoseBeforeIt() {
    TestWard site = new TestWard(1);
    MemoryStore store = new MemoryStore();
    TestDevice sister = site.enrol("sister", store);
    TestDevice porter = site.enrol("porter");
    ConversationId ward = site.found(sister, porter, site.enrol("nurse"));
    sister.step(
        () ->
            sister
                .core
                .conversation(ward)
                .changeMembers(
                    List.of(porter.user()), List.of(), sister.core.newSendId(), SendWatcher.NONE));
    site.settle();
    Entry removal = store.entries(ward, 1, 1).getFirst().entry();

    long amongFew = bytesForEach(100, removal, store.view(ward));
    long amongMany = bytesForEach(3000, removal, store.view(ward));

    assertThat(amongMany).isLessThan(2 * amongFew);
  }

  private static long bytesForEach(int changes, Entry change, View view) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    RosterLog log = view.roster();
    for (int i = 1; i <= changes; i++) {
      long index = view.head().index() + i;
      log = log.after(change, index, view.access(), view.access(), view.chain(), NEWS);
      boolean isPlain =
          log.isVerified() && log.cutoffs().unconfirmed().isEmpty() && log.lastRename().isEmpty();
      assertThat(isPlain).isTrue();
    }
    return (THREADS.getCurrentThreadAllocatedBytes() - before) / changes;
  }
}
