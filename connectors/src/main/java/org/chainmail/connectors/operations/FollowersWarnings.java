package org.chainmail.connectors.operations;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import org.chainmail.client.Status;
import org.chainmail.connectors.text.Wording;

/** Which warnings a follower gives. Every new key is missing for a moment, which is no news. */
public final class FollowersWarnings {
  public static final Duration KEY_PATIENCE = Duration.ofSeconds(3);
  private static final String NO_KEY = Wording.of(Status.Wait.KEY);

  private final Stopwatch withoutKey;
  private List<String> given = List.of();

  public FollowersWarnings(Ticker ticker) {
    withoutKey = Stopwatch.createUnstarted(ticker);
  }

  /** Takes all that hold now. Empty if nothing has changed. */
  public List<String> toGive(List<String> all) {
    if (!all.contains(NO_KEY)) {
      withoutKey.reset();
    } else if (!withoutKey.isRunning()) {
      withoutKey.start();
    }
    boolean overdue = withoutKey.elapsed().compareTo(KEY_PATIENCE) >= 0;
    List<String> before = given;
    given = all.stream().filter(it -> overdue || !it.equals(NO_KEY)).toList();
    return given.equals(before) ? List.of() : given;
  }

  /** If so, ask again soon, though nothing changes. */
  public boolean holdsOneBack() {
    return withoutKey.isRunning() && !given.contains(NO_KEY);
  }
}
