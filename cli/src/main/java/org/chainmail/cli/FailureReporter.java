package org.chainmail.cli;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Requests;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.Toolbox;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.device.Reseating;
import org.chainmail.protocol.MalformedException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Tells the user why a command failed. Only a bug gets a stack trace. */
final class FailureReporter {
  private FailureReporter() {}

  static int usage(ParameterException mistake, PrintWriter err) {
    var command = mistake.getCommandLine();
    if (command.getParent() == null && command.getParseResult().originalArgs().isEmpty()) {
      command.usage(err);
      return Exit.USAGE;
    }
    err.println("chainmail: " + mistake.getMessage());
    UnmatchedArgumentException.printSuggestions(mistake, err);
    err.print("Usage: " + command.getHelp().synopsis("Usage: ".length()));
    err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return Exit.USAGE;
  }

  static int report(Throwable thrown, PrintWriter err) {
    Throwable failure = unwrap(thrown);
    String message = messageOf(failure);
    if (message == null) {
      err.println("chainmail: this is a bug. Please report it with the lines below.");
      err.println(Throwables.getStackTraceAsString(failure).replace("\t", "  "));
      return Exit.ERROR;
    }
    err.println("chainmail: " + message.replace("\t", "  "));
    return switch (failure) {
      case CommandFailure known -> known.status();
      case Reseating.NoSuchMember _ -> Exit.REFUSED;
      case ClusterException it when it.isUnconfirmed() -> Exit.PENDING;
      default -> Exit.ERROR;
    };
  }

  /** For a command that goes on after it. */
  static String explain(Throwable thrown) {
    Throwable failure = unwrap(thrown);
    return Objects.requireNonNullElse(messageOf(failure), failure.toString());
  }

  private static @Nullable String messageOf(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException e -> "There is no " + e.getFile() + ".";
      case FileAlreadyExistsException e -> e.getFile() + " already exists. Choose another name.";
      case AccessDeniedException e ->
          "You have no permission for " + e.getFile() + ". Check its owner and mode.";
      case Lines.BadLine e -> e.getMessage() + " It and the lines after it were not sent.";
      case TimeoutException e ->
          Objects.requireNonNullElse(e.getMessage(), "The relay did not answer in time.");
      case CommandFailure _,
          ChainmailException _,
          ClusterException _,
          Toolbox.Failure _,
          MalformedException _,
          InvalidPathException _,
          IOException _ ->
          Objects.requireNonNullElse(failure.getMessage(), failure.toString());
      default -> null;
    };
  }

  private static Throwable unwrap(Throwable failure) {
    boolean isWrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof Requests.Unreadable
            || failure instanceof UncheckedIOException;
    Throwable cause = failure.getCause();
    return isWrapper && cause != null ? unwrap(cause) : failure;
  }
}
