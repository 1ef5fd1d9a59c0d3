package org.chainmail.client.content;

import static org.chainmail.client.content.Photos.holds;

/** Reads positions in XMP, where a value is an attribute or an element. */
final class Xmp {
  private static final String LATITUDE = "GPSLatitude";
  private static final String LONGITUDE = "GPSLongitude";
  private static final int LONGEST_VALUE_BYTES = 512;

  private Xmp() {}

  /** A camera with no fix writes zeros, which say nothing of where it was. */
  static boolean hasPosition(byte[] file) {
    for (int at = 0; at < file.length; at++) {
      if (file[at] == 'G' && (isSet(file, at, LATITUDE) || isSet(file, at, LONGITUDE))) {
        return true;
      }
    }
    return false;
  }

  /** A value whose end cannot be found counts as set. */
  private static boolean isSet(byte[] file, int at, String name) {
    if (!holds(file, at, name) || holds(file, at, name + "Ref") || closesElement(file, at)) {
      return false;
    }
    int limit = Math.min(file.length, at + LONGEST_VALUE_BYTES);
    int next = skipSpace(file, at + name.length(), limit);
    String end = holds(file, next, "/>") ? ">" : name;
    if (holds(file, next, "=")) {
      next = skipSpace(file, next + 1, limit);
      end = holds(file, next++, "'") ? "'" : "\"";
    }
    while (next < limit && !holds(file, next, end) && (file[next] < '1' || file[next] > '9')) {
      next++;
    }
    return next >= limit || !holds(file, next, end);
  }

  private static boolean closesElement(byte[] file, int name) {
    int start = name;
    while (start > 0 && (file[start - 1] == ':' || Character.isLetter((char) file[start - 1]))) {
      start--;
      if (name - start > LONGEST_VALUE_BYTES) {
        return false;
      }
    }
    return start >= 2 && holds(file, start - 2, "</");
  }

  private static int skipSpace(byte[] file, int from, int limit) {
    int at = from;
    while (at < limit && file[at] >= 0 && file[at] <= ' ') {
      at++;
    }
    return at;
  }
}
