package org.chainmail.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The marks that running nodes keep changing in a bucket. In a copy of it, they stand still. A
 * write that lands late sets a mark back, so each beat is also noted in a trail of many objects.
 */
record Marks(Bucket bucket) {
  private static final String FOLDER = "runs/";
  private static final String TRAIL = "trail/";
  private static final int TRAIL_OBJECTS = 256;
  private static final long ONE_PAGE = 1L << 48;
  private static final Pattern NAME = Pattern.compile("(.+)\\.([0-9a-f]{16})");
  private static final Pattern CONTENT = Pattern.compile("(\\d{1,18})( in charge)?\n");

  /**
   * A bucket may keep only so many versions of an object, so a run's mark moves from page to page.
   *
   * @param number has the page in its highest bits
   */
  record Run(String node, long number) {
    Run nextPage() {
      return new Run(node, number + ONE_PAGE);
    }

    boolean isOnAnyPage(long other) {
      return withoutPage(number) == withoutPage(other);
    }

    private String key() {
      return FOLDER + node + "." + HexFormat.of().toHexDigits(number);
    }
  }

  record Mark(long beat, boolean inCharge) {}

  static boolean isKeyOfOne(String key) {
    return key.startsWith(FOLDER) || key.startsWith(TRAIL);
  }

  static long withoutPage(long number) {
    return number & (ONE_PAGE - 1);
  }

  void put(Run run, Mark mark) throws IOException {
    bucket.put(run.key(), (mark.beat + (mark.inCharge ? " in charge\n" : "\n")).getBytes(UTF_8));
    bucket.put(stepKey(run, mark.beat), step(run, mark.beat));
  }

  /** Whether this is the bucket in which that beat was marked, or a later copy of it. */
  boolean haveReached(Run run, long beat) throws IOException {
    return of(run).beat() >= beat
        || bucket
            .get(stepKey(run, beat))
            .filter(it -> Arrays.equals(it, step(run, beat)))
            .isPresent();
  }

  private static String stepKey(Run run, long beat) {
    return TRAIL + run.node + "." + beat % TRAIL_OBJECTS;
  }

  private static byte[] step(Run run, long beat) {
    return (withoutPage(run.number) + " " + beat + "\n").getBytes(UTF_8);
  }

  /** Its beat is 0 if there is none. */
  Mark of(Run run) throws IOException {
    Matcher found = CONTENT.matcher(new String(bucket.get(run.key()).orElse(new byte[0]), UTF_8));
    return found.matches()
        ? new Mark(Long.parseLong(found.group(1)), found.group(2) != null)
        : new Mark(0, false);
  }

  void delete(Run run) throws IOException {
    bucket.delete(run.key());
  }

  List<Run> runs() throws IOException {
    return bucket.list(FOLDER).stream()
        .map(item -> NAME.matcher(item.name()))
        .filter(Matcher::matches)
        .map(name -> new Run(name.group(1), HexFormat.fromHexDigitsToLong(name.group(2))))
        .toList();
  }
}
