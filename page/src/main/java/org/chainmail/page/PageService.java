package org.chainmail.page;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Subscription;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.DeviceCore;

/**
 * Answers the page for one opening of a device. It has no thread, socket or clock of its own, so
 * {@code chainmail app} and a browser's worker run the very same code.
 */
public final class PageService {
  private final Session session;
  private final Routes routes;
  private final Updates updates;
  private final OnScreen onScreen;
  private final MarkTraffic marks;
  private final Unfinished unfinished;
  private final List<Subscription> listening;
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
    unfinished = new Unfinished(device, updates::onChanged, updates::wake);
    // Not after a delay, even of zero, since no request may come before it.
    host.step(this::load);
    Uploads uploads = new Uploads(session, unfinished, updates::onChanged);
    Presenter presenter =
        new Presenter(
            session, people, titles, readings, marks, new Outboxes(device, unfinished, uploads));

    routes.addEvenIfEnded(
        "GET updates", call -> updates.stream(call, presenter, unfinished::draftsRevision));
    new DeviceRoutes(session, updates::wake).addTo(routes);
    new SearchRoutes(session, presenter, titles, readings).addTo(routes);
    new SpareKeyRoutes(session).addTo(routes);
    new DraftRoutes(unfinished, uploads).addTo(routes);
    new ConversationRoutes(session, presenter, onScreen).addTo(routes);
    new ReadRoutes(readings, marks, people).addTo(routes);
    Citing citing = new Citing(session, readings, unfinished, people);
    citing.addTo(routes);
    new SendRoutes(session, readings, marks, unfinished, uploads, citing).addTo(routes);
    new CheckRoutes(session, updates, people).addTo(routes);
    new RoleRoutes(session, people).addTo(routes);
    new BoardRoutes(session, updates::onChanged).addTo(routes);
    new AlertRoutes(session).addTo(routes);
    new PagerRoutes(session, readings, citing, people).addTo(routes);
    new RecordRoutes(session, people, titles).addTo(routes);
    listening = List.of(device.listen(updates), device.listen(uploads));
  }

  private void load() {
    if (!session.hasEnded()) {
      unfinished.load();
      new FormerNotes(session.device(), unfinished).migrate();
    }
  }

  /**
   * For a stay at a shared PC, in a step.
   *
   * @param earlier the bytes that the same user's earlier stays there left, oldest first
   * @param onChanged hears what this one would leave, from the end of this step on
   */
  public void carryOver(StayStore store, List<byte[]> earlier, Consumer<Leftovers> onChanged) {
    new CarryOver(session, store, unfinished, updates::wake).start(earlier, onChanged);
  }

  /** For a user who signs out, in a step. What has left the device may land all the same. */
  public void cancelUnsent(StayStore store) {
    session.device().requests().cancelAll();
    List.copyOf(unfinished.messages()).forEach(unfinished::remove);
    for (Outgoing send : List.copyOf(store.openSends())) {
      session.device().conversation(send.conversation()).cancel(send.id());
    }
  }

  /** Warns readers of each message that landed although it was cancelled. In a step. */
  public void explainOverruled(StayStore store) {
    store.openSends().stream()
        .map(Outgoing::conversation)
        .distinct()
        .toList()
        .forEach(id -> session.device().conversation(id).explainOverruled());
  }

  /**
   * Tells the relay at once what was read here, for a device that is about to forget it. In a step.
   */
  public void shareReadMarks(Runnable then) {
    marks.flush(then);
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
    listening.forEach(Subscription::close);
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
