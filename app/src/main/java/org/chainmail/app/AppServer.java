package org.chainmail.app;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.chainmail.app.http.LoopbackServer;
import org.chainmail.client.Device;
import org.chainmail.client.Subscription;

/**
 * Serves the chat page from a device's own process. The relay never serves it, because whoever
 * supplies the script can read what it shows.
 */
public final class AppServer implements AutoCloseable {
  private final LoopbackServer server;
  private final MarkTraffic marks;
  private final OnScreen onScreen;
  private final Subscription listening;

  private AppServer(Device device, Path home, LoopbackServer server) {
    this.server = server;
    this.onScreen = new OnScreen(device.heads());
    People people = new People(device);
    Updates updates = new Updates(device, people, onScreen);
    Titles titles = new Titles(device.user(), people, updates::onChanged);
    Readings readings = new Readings(device);
    this.marks = new MarkTraffic(device, readings, updates::onChanged);
    Uploads uploads = new Uploads(device, updates::onChanged);
    Presenter presenter =
        new Presenter(device, people, titles, readings, marks, new Outboxes(device, uploads));
    this.listening = device.listen(updates);

    server.route("GET updates", call -> updates.stream(call, presenter));
    new DeviceRoutes(device, home, updates::wake).addTo(server);
    new SearchRoutes(device, presenter, titles).addTo(server);
    new Drafts(device).addTo(server);
    Routes routes = new Routes(server, device);
    new ConversationRoutes(device, presenter, onScreen).addTo(routes);
    new ReadRoutes(readings, marks, people).addTo(routes);
    new SendRoutes(device, readings, marks, uploads).addTo(routes);
    new CheckRoutes(device, updates, people).addTo(routes);
    server.start();
  }

  /**
   * Starts serving on the loopback address.
   *
   * @param home the device's folder, whose passphrase the page can set
   * @param port zero for the one that this device last used, or else any free one
   * @throws IOException if the port is taken
   */
  public static AppServer start(Device device, Path home, int port) throws IOException {
    return new AppServer(device, home, LastingAddress.bind(device, port));
  }

  /** Whoever has this link can act as the device's user, until the server is closed. */
  public URI link() {
    return server.link();
  }

  /** Close this before the device, which it leaves open. */
  @Override
  public void close() {
    server.close();
    listening.close();
    marks.close();
    onScreen.close();
  }
}
