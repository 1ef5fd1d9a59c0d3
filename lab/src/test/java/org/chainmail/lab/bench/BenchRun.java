package org.chainmail.lab.bench;

import com.google.common.net.HostAndPort;
import java.io.PrintWriter;
import java.io.StringWriter;
import picocli.CommandLine;

/** The command's exit status, and all that it printed. */
record BenchRun(int status, String output) {
  static BenchRun of(String... arguments) {
    StringWriter out = new StringWriter();
    int status =
        new CommandLine(new BenchCommand())
            .registerConverter(HostAndPort.class, HostAndPort::fromString)
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(out))
            .execute(arguments);
    return new BenchRun(status, out.toString());
  }
}
