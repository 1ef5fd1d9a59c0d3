package org.chainmail.cluster;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/** What a server's metrics endpoint said, in Prometheus's text format. */
public record Scrape(List<String> lines) {
  public static final Scrape NOTHING = new Scrape(List.of());

  private static final Pattern BUCKET =
      Pattern.compile("(\\w+)_bucket\\{(.*)le=\"([^\"]+)\".*} (\\S+)");
  private static final Pattern QUEUE = Pattern.compile("queue=\"([^\"]+)\"");

  /** NaN if it is not there. */
  public double value(String metric) {
    return values(metric, "").findFirst().orElse(Double.NaN);
  }

  /** Of each series whose name starts so, and whose labels hold that text. */
  DoubleStream values(String metric, String label) {
    return lines.stream()
        .filter(line -> line.startsWith(metric) && line.contains(label))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)));
  }

  /** For each histogram, or each queue's, how many samples took at most each number of seconds. */
  public Table<String, Double, Long> buckets() {
    Table<String, Double, Long> counts = TreeBasedTable.create();
    for (String line : lines) {
      Matcher bucket = BUCKET.matcher(line);
      if (bucket.matches()) {
        Matcher queue = QUEUE.matcher(bucket.group(2));
        String name = bucket.group(1) + (queue.find() ? " " + queue.group(1) : "");
        double bound = Double.parseDouble(bucket.group(3).replace("+Inf", "Infinity"));
        counts.row(name).merge(bound, (long) Double.parseDouble(bucket.group(4)), Long::sum);
      }
    }
    return counts;
  }
}
