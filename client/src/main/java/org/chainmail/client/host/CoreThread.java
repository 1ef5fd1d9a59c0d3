package org.chainmail.client.host;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.client.ChainmailException;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.Setup;
import org.chainmail.device.content.Parts;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls from any thread to a core, and its results back as futures once they are on disk.
 */
@SuppressWarnings("UndefinedEquals") // Futures are told apart by identity.
public final class CoreThread implements NettyHost.Stepped {
  private final NettyHost host;
  private final DeviceCore core;

  /** They fail if the device ends first. */
  private final Set<CompletableFuture<?>> promised =
      Collections.newSetFromMap(new IdentityHashMap<>(4));

  /** {@code newHost} is given what the host is to run. */
  public CoreThread(Setup setup, Function<NettyHost.Stepped, NettyHost> newHost) {
    host = newHost.apply(this);
    core = new DeviceCore(setup, host);
  }

  /** Only for what the core allows on any thread. */
  public DeviceCore core() {
    return core;
  }

  public NettyHost host() {
    return host;
  }

  public void tell(Consumer<DeviceCore> command) {
    host.submit(() -> command.accept(core));
  }

  /** For a result that is at hand. */
  public <T> CompletableFuture<T> call(Function<DeviceCore, T> query) {
    return ask((_, result) -> result.accept(query.apply(core)));
  }

  public CompletableFuture<Void> perform(Consumer<DeviceCore> command) {
    return call(
        _ -> {
          command.accept(core);
          return null;
        });
  }

  public CompletableFuture<Void> await(BiConsumer<DeviceCore, Callback<Done>> command) {
    return ask((_, result) -> command.accept(core, result.from(_ -> null)));
  }

  /** Makes a file on the device's thread and writes it on the caller's, which it blocks. */
  public <P extends Parts> P write(Function<DeviceCore, P> start, OutputStream out)
      throws IOException {
    P file = call(start).join();
    while (!file.isWhole()) {
      out.write(this.<byte[]>ask((_, part) -> file.next(part)).join());
    }
    out.flush();
    return file;
  }

  /** For a command that takes a callback. */
  public <T> CompletableFuture<T> ask(BiConsumer<DeviceCore, Callback<T>> command) {
    CompletableFuture<T> future = promise();
    Callback<T> result =
        new Callback<>() {
          @Override
          public void accept(T value) {
            core.afterCommit(() -> complete(future, value));
          }

          @Override
          public void fail(ChainmailException why) {
            core.afterCommit(() -> CoreThread.this.fail(future, why));
          }

          @Override
          public boolean isCancelled() {
            return future.isCancelled();
          }
        };
    host.submit(
        () -> {
          try {
            command.accept(core, result);
          } catch (MalformedException badInput) {
            core.afterCommit(() -> fail(future, badInput));
          }
        });
    return future;
  }

  /**
   * A future for {@link #complete} or {@link #fail}. Something must be submitted after it is made.
   */
  public <T> CompletableFuture<T> promise() {
    CompletableFuture<T> future = new CompletableFuture<>();
    synchronized (promised) {
      promised.add(future);
    }
    core.ending().ifPresent(why -> fail(future, why));
    return future;
  }

  public <T> void complete(CompletableFuture<T> future, @Nullable T value) {
    forget(future);
    future.complete(value);
  }

  public void fail(CompletableFuture<?> future, RuntimeException why) {
    forget(future);
    future.completeExceptionally(why);
  }

  private void forget(CompletableFuture<?> future) {
    synchronized (promised) {
      promised.remove(future);
    }
  }

  private void failAll(ChainmailException why) {
    List<CompletableFuture<?>> open;
    synchronized (promised) {
      open = List.copyOf(promised);
    }
    open.forEach(future -> fail(future, why));
  }

  @Override
  public void step(long nowMillis, long wallMillis, Runnable events) {
    core.step(nowMillis, wallMillis, events);
    Optional<ChainmailException> ending = core.ending();
    if (ending.isPresent()) {
      host.stop();
      failAll(ending.get());
    }
  }

  @Override
  public void setTime(long nowMillis, long wallMillis) {
    core.setTime(nowMillis, wallMillis);
  }

  @Override
  public void onThreadStopped() {
    failAll(
        core.ending().orElseGet(() -> new ChainmailException("the device's thread has stopped")));
  }
}
