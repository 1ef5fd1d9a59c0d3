package org.chainmail.authority;

import com.google.common.base.Ascii;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.chainmail.wire.authority.DirectoryChange;

/** The staff number that each login is bound to, which tells namesakes apart. Thread-safe. */
public final class StaffNumbers {
  /** A spreadsheet writes a long number so, without the digits that tell it from the next. */
  private static final Pattern ROUNDED = Pattern.compile("(?i)\\d([.,]\\d+)?e\\+\\d+");

  private static final Pattern NINES = Pattern.compile("9{5,}");

  private final Map<String, String> byLogin = new ConcurrentHashMap<>();

  StaffNumbers() {}

  /** Whether it is what people write for those who have no number, such as "N/A" or "0". */
  public static boolean isPlaceholder(String cell) {
    return cell.codePoints().noneMatch(it -> Character.digit(it, 10) > 0)
        || ROUNDED.matcher(cell).matches();
  }

  /** For a row of nines, the number before it. The nines are a filler unless someone has that. */
  public static Optional<String> beforeNines(String number) {
    return Optional.of(key(number))
        .filter(NINES.asMatchPredicate())
        .map(it -> it.substring(1) + "8");
  }

  public static boolean same(String one, String other) {
    return key(one).equals(key(other));
  }

  /** A spreadsheet drops a number's leading zeros. */
  static String key(String number) {
    return Ascii.toLowerCase(number.replaceFirst("^0+(?=.)", ""));
  }

  /** Empty if it is bound to none. */
  String of(String login) {
    return byLogin.getOrDefault(login, "");
  }

  void apply(DirectoryChange change) {
    change.getStaffNumbersList().forEach(it -> byLogin.put(it.getUser(), it.getNumber()));
  }
}
