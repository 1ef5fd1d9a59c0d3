package org.chainmail.page;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Subscription;
import org.chainmail.device.DeviceCore;

/**
 * Answers the page for one opening of a device. It has no thread, socket or clock of its own, so
 * {@code chainmail app} and a browser's worker run the very same code.
 */
public final class PageService {
  /** The device's note that holds all drafts. */
  public static final String DRAFTS_NOTE = Drafts.NOTE;

  private final Session session;
  private final Routes routes;
  private final Updates updates;
  private final OnScreen onScreen;
  private final MarkTraffic marks;
  private final Subscription listening;
  private final Set<Call> open = new LinkedHashSet<>();

  /** This and every method may be called on any thread. */
  public PageService(DeviceCore device, PageHost host) {
    session = new Session(device, host);
    routes = new Routes(session);
    onScreen = new OnScreen(session);
    People people = new People(device);
    updates = new Updates(session, people, onScreen, this::onStopped);
    Titles titles = new Titles(session.user(), people, updates::onChanged);
    Readings readings = new Readings(session);
    marks = new MarkTraffic(session, updates::onChanged);
    Uploads uploads = new Uploads(session, updates::onChanged);
    session.after(Duration.ZERO, uploads::restore);
    Presenter presenter =
        new Presenter(session, people, titles, readings, marks, new Outboxes(uploads));

    routes.addEvenIfEnded("GET updates", call -> updates.stream(call, presenter));
    new DeviceRoutes(session, updates::wake).addTo(routes);
    new SearchRoutes(session, presenter, titles, readings).addTo(routes);
    new SpareKeyRoutes(session).addTo(routes);
    new Drafts(device).addTo(routes);
    new ConversationRoutes(session, presenter, onScreen).addTo(routes);
    new ReadRoutes(readings, marks, people).addTo(routes);
    new SendRoutes(session, readings, marks, uploads).addTo(routes);
    new CheckRoutes(session, updates, people).addTo(routes);
    new RoleRoutes(session, people).addTo(routes);
    new RecordRoutes(session, people, titles).addTo(routes);
    listening = device.listen(updates);
  }

  /** For a host's own calls. Add them before the first request. */
  public Routes routes() {
    return routes;
  }

  public void handle(Request request, Reply reply) {
    session
        .host()
        .step(
            () -> {
              Call call = new Call(session, request, reply, open::remove);
              open.add(call);
              call.run(() -> routes.handle(call));
            });
  }

  /** Open pages find their updates ended, and ask again. */
  public void close() {
    listening.close();
    session
        .host()
        .step(
            () -> {
              updates.close();
              marks.close();
              onScreen.close();
            });
  }

  /** The device's callbacks will never come. */
  private void onStopped() {
    ChainmailException why = session.device().ending().orElseThrow();
    List.copyOf(open).stream()
        .filter(call -> !updates.isStream(call))
        .forEach(call -> call.fail(why));
  }
}
