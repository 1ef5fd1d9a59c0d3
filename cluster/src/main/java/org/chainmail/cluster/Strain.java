package org.chainmail.cluster;

/**
 * How a node has kept up since it started, by its metrics. One that 0.4.0 lacks counts as 0.
 *
 * @param stuck grows while requests are turned away, or sends get no answer
 * @param repeated saved sends that came again, as from devices that are behind
 */
record Strain(
    double connections, Waits sends, Waits queues, double stuck, double saved, double repeated) {
  /** Twenty times that of a calm peak. */
  private static final double REPEATED_SHARE = 0.002;

  private static final int STRAY_REPEATS = 2;

  /** How many were timed, and how many of those took over 250 ms. */
  record Waits(double timed, double late) {
    /** As in the alert for slow deliveries. */
    private static final double LATE_SHARE = 0.1;

    static Waits in(Scrape metrics, String timer) {
      double timed = sum(metrics, timer + "_seconds_bucket", "le=\"+Inf\"");
      return new Waits(timed, timed - sum(metrics, timer + "_seconds_bucket", "le=\"0.25\""));
    }

    boolean wereShortSince(Waits before) {
      return late - before.late <= LATE_SHARE * (timed - before.timed);
    }
  }

  static Strain in(Scrape metrics) {
    return new Strain(
        sum(metrics, "connections", ""),
        Waits.in(metrics, "frame_to_write"),
        Waits.in(metrics, "queue_wait"),
        sum(metrics, "requests_turned_away_total", "")
            + sum(metrics, "sends_late_seconds_total", ""),
        sum(metrics, "entries_saved_total", ""),
        sum(metrics, "repeats_total", ""));
  }

  boolean hasKeptUpSince(Strain before) {
    return stuck <= before.stuck
        && repeated - before.repeated <= STRAY_REPEATS + REPEATED_SHARE * (saved - before.saved)
        && sends.wereShortSince(before.sends)
        && queues.wereShortSince(before.queues);
  }

  private static double sum(Scrape metrics, String name, String label) {
    return metrics.values("chainmail_" + name, label).sum();
  }
}
