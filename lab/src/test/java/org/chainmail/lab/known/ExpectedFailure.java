package org.chainmail.lab.known;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Reports the failure that a {@link KnownIssue} expects as a skipped test, not as a passed one. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    judge(test, call.getExecutable().getAnnotation(KnownIssue.class));
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }

  static void judge(Invocation<Void> test, KnownIssue issue) throws Throwable {
    try {
      test.proceed();
    } catch (AssertionError failure) {
      if (String.valueOf(failure.getMessage()).contains(issue.failsAt())) {
        throw new TestAbortedException("Known issue: " + issue.failsAt(), failure);
      }
      throw failure;
    }

    throw new AssertionError(
        "This passes now. Take off its @KnownIssue, and its line in the README's known issues.");
  }
}
