package org.chainmail.web;

import java.util.function.UnaryOperator;
import org.teavm.jso.JSExport;
import org.teavm.jso.JSFunctor;
import org.teavm.jso.JSObject;

/** The tests' entry point in a browser. */
public final class Suite {
  /** The test's JVM, which answers a question at once. */
  @JSFunctor
  public interface Jvm extends JSObject {
    String ask(String question);
  }

  private static UnaryOperator<String> jvm;

  private Suite() {}

  public static String ask(String question) {
    return jvm.apply(question);
  }

  /** Gives the failure, or no text if the test passed. */
  @JSExport
  public static String run(int number, Jvm asked) {
    jvm = asked::ask;
    try {
      call(number);
      return "";
    } catch (Throwable failure) {
      return failure + (failure.getCause() == null ? "" : ", from " + failure.getCause());
    }
  }

  /** Written by {@link org.chainmail.web.compiler.SuiteWriter}. */
  private static native void call(int number);
}
