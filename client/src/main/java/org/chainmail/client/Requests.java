package org.chainmail.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.host.CoreThread;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.queue.FileSource;
import org.chainmail.device.queue.Request;

/**
 * The device's {@linkplain org.chainmail.device.RequestQueue queue}, for the command line and the
 * connectors. Thread-safe, and no call blocks.
 */
public final class Requests {
  private final CoreThread thread;

  Requests(CoreThread thread) {
    this.thread = thread;
  }

  /** Holds up later requests for what the name may mean, until it is filled or released. */
  public SendId keepPlace(String name) {
    SendId place = SendId.random();
    thread.tell(core -> core.requests().keepPlace(place, name));
    return place;
  }

  /** The same for a tag or a change of members. */
  public SendId keepPlaceForChange(String name) {
    SendId place = SendId.random();
    thread.tell(core -> core.requests().keepPlaceForChange(place, name));
    return place;
  }

  public void release(SendId place) {
    thread.tell(core -> core.requests().release(place));
  }

  public Send submit(Request request, SendId place, FileSource file) {
    return submit(request.id(), _ -> request, Optional.of(place), file);
  }

  /**
   * {@code request} runs on the device's thread, and may throw a {@link ChainmailException}.
   * Requests that are submitted together share one sync of the disk.
   */
  public Send submit(
      SendId id, Function<DeviceCore, Request> request, Optional<SendId> place, FileSource file) {
    return Send.ofRequest(
        thread,
        id,
        (core, _, watcher) -> {
          Request made;
          try {
            made = request.apply(core);
          } catch (ChainmailException e) {
            core.afterCommit(() -> watcher.onFailed(e));
            return;
          }
          core.requests().submit(made, place, file, watcher);
        });
  }

  /** It is read at its request's turn, once {@code written} has completed. */
  public FileSource fileAt(Path path, CompletableFuture<?> written) {
    return source(
        written,
        isRepeat ->
            isRepeat && !Files.isRegularFile(path) ? Optional.empty() : Optional.of(read(path)));
  }

  public FileSource fileOf(String name, byte[] bytes) {
    return source(CompletableFuture.completedFuture(null), _ -> Optional.of(named(name, bytes)));
  }

  private interface Reader {
    Optional<OutgoingFile> read(boolean isRepeat) throws IOException;
  }

  private FileSource source(CompletableFuture<?> ready, Reader reader) {
    return (isRepeat, result) -> {
      var _ =
          ready.whenCompleteAsync(
              (_, _) -> {
                try {
                  Optional<OutgoingFile> file = reader.read(isRepeat);
                  thread.tell(_ -> result.accept(file));
                } catch (IOException | RuntimeException e) {
                  thread.tell(_ -> result.fail(new Unreadable(e)));
                }
              },
              work -> Thread.ofPlatform().name("file").daemon().start(work));
    };
  }

  /** Its cause says why a request's file could not be read. */
  public static final class Unreadable extends ChainmailException {
    private static final long serialVersionUID = 1;

    private Unreadable(Exception cause) {
      super(String.valueOf(cause.getMessage()), cause);
    }
  }

  private static OutgoingFile read(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      throw new IOException(path + " is a folder, so nothing was sent.");
    }
    try (InputStream in = Files.newInputStream(path)) {
      return named(String.valueOf(path.getFileName()), in.readNBytes(Attachment.MAX_BYTES + 1));
    }
  }

  private static OutgoingFile named(String name, byte[] bytes) {
    String type =
        Objects.requireNonNullElse(
            URLConnection.guessContentTypeFromName(name), "application/octet-stream");
    return new OutgoingFile(name, type, bytes);
  }
}
