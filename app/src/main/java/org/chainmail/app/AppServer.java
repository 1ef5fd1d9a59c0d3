package org.chainmail.app;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import org.chainmail.app.http.LoopbackServer;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.DeviceFolder;
import org.chainmail.client.host.CoreThread;
import org.chainmail.page.Fields;
import org.chainmail.page.PageService;
import org.chainmail.page.Reply;
import org.chainmail.page.Request;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Serves the chat page from a device's own process. The relay never serves it, because whoever
 * supplies the script can read what it shows.
 */
public final class AppServer implements AutoCloseable {
  private static final String RELEASE =
      Objects.toString(AppServer.class.getPackage().getImplementationVersion(), "unreleased");

  private final LoopbackServer server;
  private final Path home;
  private final @Nullable Reopener reopener;
  private volatile PageService page;
  private final UserId user;

  private AppServer(Device device, Path home, int port, @Nullable Reopener reopener)
      throws IOException {
    this.server = LastingAddress.bind(device, port);
    this.home = home;
    this.reopener = reopener;
    this.page = serve(device, home);
    this.user = device.user();
    server.route("POST passphrase", this::setPassphrase);
    server.route("GET release", (_, reply) -> reply.answer(RELEASE));
    server.start((request, reply) -> page.handle(request, reply));
  }

  private static PageService serve(Device device, Path home) {
    CoreThread thread = device.thread();
    return new PageService(thread.core(), new ProcessHost(thread, home));
  }

  private void setPassphrase(Request request, Reply reply) throws IOException {
    Fields change = request.json();
    String current = change.text("current");
    DeviceFolder.setPassphrase(home, current.isEmpty() ? null : current, change.text("next"));
    if (reopener != null) {
      reopener.usePassphrase(change.text("next"));
    }
    reply.answer(true);
  }

  /** The link stays as it is. Open pages find their updates ended, and ask again. */
  private void onReopened(Device device) {
    PageService stopped = page;
    page = serve(device, home);
    stopped.close();
  }

  /**
   * Starts serving on the loopback address.
   *
   * @param home the device's folder, whose passphrase the page can set
   * @param port zero for the one that this device last used, or else any free one
   * @throws IOException if the port is taken
   */
  public static AppServer start(Device device, Path home, int port) throws IOException {
    return new AppServer(device, home, port, null);
  }

  /** Opens the device and owns it, so that it can open it again after a full disk or damage. */
  public static AppServer start(DeviceBuilder device, Path home, int port) throws IOException {
    Reopener reopener = new Reopener(device, home);
    try {
      AppServer app = new AppServer(reopener.device(), home, port, reopener);
      reopener.watch(app::onReopened);
      return app;
    } catch (IOException | RuntimeException e) {
      reopener.close();
      throw e;
    }
  }

  public UserId user() {
    return user;
  }

  /** Whoever has this link can act as the device's user, until the server is closed. */
  public URI link() {
    return server.link();
  }

  /** A device that the caller opened stays open, and is closed after this. */
  @Override
  public void close() {
    server.close();
    if (reopener != null) {
      reopener.stopWatching();
    }
    page.close();
    if (reopener != null) {
      reopener.close();
    }
  }
}
