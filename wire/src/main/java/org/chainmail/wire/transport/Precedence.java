package org.chainmail.wire.transport;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.channel.epoll.Epoll;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.util.function.IntUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a thread with brief, urgent work go ahead of busy ones. Lowering those instead would starve
 * them on a host that other programs fill.
 */
public final class Precedence {
  private static final Logger LOG = LoggerFactory.getLogger(Precedence.class);

  /** With less of a lead, Linux often lets a busy thread finish its turn first. */
  private static final int NICE = -19;

  private Precedence() {}

  /** For the calling thread, and those that it starts. Only Linux ranks single threads. */
  @SuppressWarnings("restricted")
  public static void claim() {
    if (!Epoll.isAvailable()) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    var setPriority =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("setpriority"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    IntUnaryOperator ofThisThread =
        MethodHandleProxies.asInterfaceInstance(
            IntUnaryOperator.class, MethodHandles.insertArguments(setPriority, 0, 0, 0));
    if (ofThisThread.applyAsInt(NICE) != 0) {
      LOG.info("This thread may not go ahead of others. A service needs LimitNICE={}", NICE);
    }
  }
}
