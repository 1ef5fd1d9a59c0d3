package org.chainmail.app;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.chainmail.app.http.LoopbackServer;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceBuilder;
import org.chainmail.client.Subscription;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * Serves the chat page from a device's own process. The relay never serves it, because whoever
 * supplies the script can read what it shows.
 */
public final class AppServer implements AutoCloseable {
  private final LoopbackServer server;
  private final Path home;
  private final @Nullable Reopener reopener;
  private Serving serving;

  /** The parts that belong to one opening of the device. */
  private record Serving(
      UserId user,
      Updates updates,
      Subscription listening,
      MarkTraffic marks,
      OnScreen onScreen,
      Uploads uploads) {
    void close() {
      listening.close();
      updates.close();
      marks.close();
      onScreen.close();
    }
  }

  private AppServer(Device device, Path home, int port, @Nullable Reopener reopener)
      throws IOException {
    this.server = LastingAddress.bind(device, port);
    this.home = home;
    this.reopener = reopener;
    this.serving = serve(device);
    server.start();
  }

  private Serving serve(Device device) {
    OnScreen onScreen = new OnScreen(device.heads());
    People people = new People(device);
    Updates updates = new Updates(device, people, onScreen);
    Titles titles = new Titles(device.user(), people, updates::onChanged);
    Readings readings = new Readings(device);
    MarkTraffic marks = new MarkTraffic(device, readings, updates::onChanged);
    Uploads uploads = new Uploads(device, updates::onChanged);
    Presenter presenter =
        new Presenter(device, people, titles, readings, marks, new Outboxes(device, uploads));
    Subscription listening = device.listen(updates);

    server.route("GET updates", call -> updates.stream(call, presenter));
    new DeviceRoutes(device, home, updates::wake, this::onPassphrase).addTo(server);
    new SearchRoutes(device, presenter, titles).addTo(server);
    new Drafts(device).addTo(server);
    Routes routes = new Routes(server, device);
    new ConversationRoutes(device, presenter, onScreen).addTo(routes);
    new ReadRoutes(readings, marks, people).addTo(routes);
    new SendRoutes(device, readings, marks, uploads).addTo(routes);
    new CheckRoutes(device, updates, people).addTo(routes);
    return new Serving(device.user(), updates, listening, marks, onScreen, uploads);
  }

  private void onPassphrase(String passphrase) {
    if (reopener != null) {
      reopener.usePassphrase(passphrase);
    }
  }

  /** The link stays as it is. Open pages find their updates ended, and ask again. */
  private synchronized void onReopened(Device device) {
    Serving stopped = serving;
    serving = serve(device);
    serving.uploads.inherit(stopped.uploads);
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

  public synchronized UserId user() {
    return serving.user;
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
    synchronized (this) {
      serving.close();
    }
    if (reopener != null) {
      reopener.close();
    }
  }
}
