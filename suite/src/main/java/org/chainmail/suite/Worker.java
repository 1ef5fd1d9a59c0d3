package org.chainmail.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.EOFException;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Modifier;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.platform.engine.discovery.ClassSelector;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** The inside of a {@link Fork}. It runs each class that it is sent, until the suite hangs up. */
final class Worker {
  private Worker() {}

  public static void main(String[] args) throws IOException {
    Launcher junit = LauncherFactory.create();
    try (Socket suite = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(args[0]))) {
      var outcomes = new ObjectOutputStream(suite.getOutputStream());
      var orders = new ObjectInputStream(suite.getInputStream());
      while (true) {
        String name = orders.readUTF();
        try (var output = new PrintStream(orders.readUTF(), UTF_8)) {
          System.setOut(output);
          System.setErr(output);
          outcomes.writeObject(run(junit, name));
        }
        outcomes.flush();
      }
    } catch (EOFException hungUp) {
      // Tests may have left threads behind.
      System.exit(0);
    }
  }

  private static Outcome run(Launcher junit, String name) {
    var listener = new SummaryGeneratingListener();
    try {
      ClassSelector tests = selectClass(name);
      if (Modifier.isAbstract(tests.getJavaClass().getModifiers())) {
        return Outcome.NONE;
      }
      junit.execute(
          LauncherDiscoveryRequestBuilder.request()
              .selectors(tests)
              .configurationParameter("junit.jupiter.extensions.autodetection.enabled", "true")
              .configurationParameter(
                  "junit.jupiter.extensions.autodetection.include",
                  "org.chainmail.suite.ServerLogs")
              .build(),
          listener);
    } catch (RuntimeException | Error notRun) {
      return Outcome.failure(report(name, notRun));
    }
    TestExecutionSummary summary = listener.getSummary();
    var outcome =
        new Outcome(
            summary.getTestsSucceededCount(),
            summary.getTestsFoundCount()
                - summary.getTestsSucceededCount()
                - summary.getTestsFailedCount(),
            summary.getFailures().stream()
                .map(
                    it ->
                        report(
                            name + " " + it.getTestIdentifier().getLegacyReportingName(),
                            it.getException()))
                .toList());
    return outcome.equals(Outcome.NONE) ? Outcome.failure(name + " has no tests.") : outcome;
  }

  private static String report(String test, Throwable cause) {
    var trace = new StringWriter();
    cause.printStackTrace(new PrintWriter(trace));
    return test + "\n" + trace.toString().replaceAll("(?m)^\\s+at org\\.junit\\..*\\R", "");
  }
}
