package org.chainmail.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The marks that running nodes keep changing in a bucket. In a copy of it, they stand still. */
record Marks(Bucket bucket) {
  private static final String FOLDER = "runs/";
  private static final Pattern NAME = Pattern.compile("(.+)\\.([0-9a-f]{16})");
  private static final Pattern CONTENT = Pattern.compile("(\\d{1,18})( in charge)?\n");

  record Run(String node, long number) {
    private String key() {
      return FOLDER + node + "." + HexFormat.of().toHexDigits(number);
    }
  }

  record Mark(long beat, boolean inCharge) {}

  static boolean isKeyOfOne(String key) {
    return key.startsWith(FOLDER);
  }

  void put(Run run, Mark mark) throws IOException {
    bucket.put(run.key(), (mark.beat + (mark.inCharge ? " in charge\n" : "\n")).getBytes(UTF_8));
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
