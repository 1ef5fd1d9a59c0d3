package org.chainmail.web.patch;

import org.chainmail.web.compiler.Patch;

/** A browser has no threads to dump. */
@Patch("org.assertj.core.internal.Failures")
public final class FailuresPatch {
  private FailuresPatch() {}

  public static void printThreadDumpIfNeeded(Object failures) {}
}
