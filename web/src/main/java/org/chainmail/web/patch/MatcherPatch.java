package org.chainmail.web.patch;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.chainmail.web.compiler.Patch;

/** What TeaVM lacks. */
@Patch("java.util.regex.Matcher")
public final class MatcherPatch {
  private MatcherPatch() {}

  public static Stream<MatchResult> results(Matcher matcher) {
    List<MatchResult> results = new ArrayList<>();
    while (matcher.find()) {
      results.add(matcher.toMatchResult());
    }
    return results.stream();
  }
}
