package org.chainmail.wire;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads the paths that people give in commands and settings. */
public final class TypedPaths {
  /** A scheme of one letter is a drive on Windows. */
  private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]+:/");

  private TypedPaths() {}

  /** Refuses "s3://bucket" and "host:/folder", which would name folders on this machine. */
  public static Path parse(String typed) {
    if (URL.matcher(typed).lookingAt()) {
      throw new InvalidPathException(
          typed, "it is an address, and only local or mounted files can be used");
    }
    return Path.of(typed);
  }
}
