package org.chainmail.lab.known;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * A test of the right behaviour, which is expected to fail because of a known issue. It runs like
 * any other. Failing for another reason breaks the build, and so does passing.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownIssue {
  /** Words in the message of the one assertion that the bug breaks, as given to {@code as}. */
  String failsAt();
}
