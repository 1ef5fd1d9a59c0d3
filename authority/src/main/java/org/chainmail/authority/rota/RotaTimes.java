package org.chainmail.authority.rota;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.chainmail.frames.directory.AuthorityRefusal;

/**
 * How a rota's file gives its times.
 *
 * @param pattern as {@link DateTimeFormatter} takes it
 */
public record RotaTimes(ZoneId zone, String pattern) {
  /** ISO 8601, with a space or a T. */
  public static final String USUAL_PATTERN = "yyyy-MM-dd['T'][ ]H:mm[:ss][XXX]";

  /** The hour of 24:00 or 24:00:00, which strict parsing refuses. */
  private static final Pattern END_OF_DAY =
      Pattern.compile("(?<=^|[ T])24(?=:00(:00)?(?![:.\\d]))");

  /** A time that the clocks skip or repeat is refused, unless it comes with its offset. */
  public long millisOf(String cell) throws AuthorityRefusal {
    TemporalAccessor parsed;
    LocalDateTime local;
    try {
      Matcher endOfDay = END_OF_DAY.matcher(cell);
      // In a pattern with a k, 24:00 begins its day.
      boolean isEndOfDay = pattern.contains("H") && endOfDay.find();
      parsed = format().parse(isEndOfDay ? endOfDay.replaceFirst("00") : cell);
      local = LocalDateTime.from(parsed).plusDays(isEndOfDay ? 1 : 0);
    } catch (IllegalArgumentException e) {
      throw new AuthorityRefusal("the format of the times is wrong: " + e.getMessage());
    } catch (DateTimeException e) {
      throw new AuthorityRefusal(
          "\"%s\" is not a date and time in the form %s"
              .formatted(cell, pattern.equals(USUAL_PATTERN) ? "2027-03-01 08:00" : pattern));
    }
    ZoneId clocks = zoneOf(parsed, cell);
    List<ZoneOffset> offsets = clocks.getRules().getValidOffsets(local);
    if (offsets.isEmpty()) {
      throw new AuthorityRefusal("the clocks in %s skip %s".formatted(clocks, cell));
    }
    if (offsets.size() > 1) {
      throw new AuthorityRefusal(
          "the clocks in %s show %s twice. Add %s for the first, or %s for the second"
              .formatted(clocks, cell, offsets.getFirst(), offsets.getLast()));
    }
    return local.toInstant(offsets.getFirst()).toEpochMilli();
  }

  /** An abbreviation such as IST stands for several zones. */
  private ZoneId zoneOf(TemporalAccessor parsed, String cell) throws AuthorityRefusal {
    ZoneOffset offset = parsed.query(TemporalQueries.offset());
    ZoneId named = parsed.query(TemporalQueries.zoneId());
    if (offset == null
        && named != null
        && !cell.toUpperCase(Locale.ROOT).contains(named.getId().toUpperCase(Locale.ROOT))) {
      throw new AuthorityRefusal(
          "the zone in \"%s\" may mean several. Give an offset such as +01:00, or a name such as Europe/London"
              .formatted(cell));
    }
    return offset != null ? offset : named != null ? named : zone;
  }

  /** Strict, so that 31 February is not taken for the 28th. */
  private DateTimeFormatter format() {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }
}
