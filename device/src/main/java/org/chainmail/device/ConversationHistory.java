package org.chainmail.device;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.chainmail.client.Arrival;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.DeviceTime;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.Summary;
import org.chainmail.client.Unsent;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.KnownSuccessor;
import org.chainmail.device.chain.Seam;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.JoinedParts;
import org.chainmail.device.content.MessageSource;
import org.chainmail.device.content.Parts;
import org.chainmail.device.content.TranscriptParts;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ExportParts;
import org.chainmail.device.host.Callback;
import org.chainmail.device.receiving.ArrivalTimes;
import org.chainmail.device.receiving.Crossings;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/**
 * Reads one conversation, under the rules of {@link DeviceCore}. As a {@link MessageSource} it
 * never waits, and starts to fetch what it lacks.
 */
public final class ConversationHistory implements MessageSource {
  private static final long PAUSE_MILLIS = 100;

  private final ConversationId id;
  private final DeviceParts parts;

  ConversationHistory(ConversationId id, DeviceParts parts) {
    this.id = id;
    this.parts = parts;
  }

  /** See {@link KnownTitle}. A part that is left out has not been read. */
  public Optional<String> titleKnownFrom(
      Map<ConversationId, Spans> read, Map<ConversationId, Spans> given) {
    return new KnownTitle(
            parts,
            it -> read.getOrDefault(it, Spans.NONE),
            it -> given.getOrDefault(it, Spans.NONE),
            List.of())
        .in(parts());
  }

  public List<RosterStep> rosterStepsAfter(long index) {
    return active().state.view().roster().steps().stream()
        .filter(step -> step.index() > index)
        .toList();
  }

  public Optional<Long> metAtMillis() {
    return new ArrivalTimes(active().state).of(0).map(Arrival::atMillis);
  }

  public void before(long index, int count, Callback<List<Item>> result) {
    active().timeline().before(Math.max(0, index), count, result);
  }

  /** The newest messages, oldest first, of this part and those that continue it. */
  public void last(int count, Callback<List<Message>> result) {
    lastOf(parts.wardParts.line(id), count, result);
  }

  private void lastOf(List<ConversationId> line, int count, Callback<List<Message>> result) {
    ConversationHistory newest = of(line.getLast());
    newest.before(
        Long.MAX_VALUE,
        count,
        result.after(
            items -> {
              List<Message> found = Item.messagesIn(items);
              // Nothing is given from beyond entries that the relay has yet to supply.
              if (found.size() >= count
                  || line.size() == 1
                  || newest.active().state.view().origin().oldest() > 0) {
                result.accept(found);
              } else {
                lastOf(
                    line.subList(0, line.size() - 1),
                    count - found.size(),
                    result.from(
                        earlier -> Stream.concat(earlier.stream(), found.stream()).toList()));
              }
            }));
  }

  public void from(long index, int count, Callback<List<Item>> result) {
    active().timeline().from(bounded(index), count, result);
  }

  public void page(long from, long through, Callback<List<Item>> result) {
    active().timeline().page(bounded(from), through, result);
  }

  @Override
  public List<Item> page(long from, long through) {
    return from < active().state.view().origin().oldest()
        ? between(from, through)
        : active().timeline().storedPage(from, through);
  }

  public void entries(long index, int limit, Callback<List<StoredEntry>> result) {
    active().timeline().entries(bounded(index), limit, result);
  }

  /**
   * Gives every message from an index on, for as long as it is {@code open}. Call {@link #review}
   * once it is not.
   */
  public void follow(
      long index, Consumer<Message> reader, Consumer<Message> unlocked, BooleanSupplier open) {
    boolean[] ledOn = {false};
    LongConsumer leadOn =
        given ->
            partAfter(given)
                .filter(_ -> !ledOn[0])
                .ifPresent(
                    next -> {
                      ledOn[0] = true;
                      of(next).follow(0, reader, unlocked, open);
                    });
    active().timeline().follow(bounded(index), reader, unlocked, open, leadOn);
  }

  /**
   * Where a reader goes on who has been given this part through an index. Every reader steps over a
   * restore by this, so that none gives a later part before the end of this one.
   */
  public Optional<ConversationId> partAfter(long given) {
    return parts.wardParts.successorOf(id).filter(_ -> given >= parts.conversations.headIndex(id));
  }

  /** Whether a reader of everything begins here, since no earlier part leads here or is coming. */
  public boolean isFirstPart() {
    View view = active().state.view();
    return parts.listeners.toldThrough(id, view.shown()) >= 0
        && Seam.before(view, parts.store)
            .filter(seam -> KnownSuccessor.isChosen(view, seam.old(), parts.store))
            .isEmpty()
        && !parts.listeners.held.covers(id);
  }

  /**
   * Brings every part up to date and holds it against the witness. Gives whether the relay
   * answered. Patience is renewed for as long as entries arrive.
   */
  public void check(Duration patience, Callback<Boolean> result) {
    WardCheck.run(id, parts, patience, result);
  }

  public void review() {
    parts.wardParts.line(id).forEach(parts.conversations::review);
  }

  public List<Long> crossedBy(Message message, int reach) {
    return new Crossings(of(message.conversation()).active().state).missedBy(message, reach);
  }

  public List<EpochKey> keys() {
    return List.copyOf(active().state.view().keyring().keys().values());
  }

  /** Of all the parts that this device has. {@code time} words a Unix time. */
  public Parts transcript(LongFunction<String> time) {
    if (!active().state.exists()) {
      throw new MalformedException("there is no conversation " + id);
    }
    return new JoinedParts(
        listed ->
            WardCheck.runBriefly(
                id, parts, parts.steps.deferred(listed).from(fresh -> transcripts(fresh, time))));
  }

  private List<TranscriptParts> transcripts(boolean fresh, LongFunction<String> time) {
    List<ConversationId> held =
        parts().stream().filter(it -> of(it).active().state.exists()).toList();
    return held.stream().map(it -> of(it).transcriptAmong(held, fresh, time)).toList();
  }

  private TranscriptParts transcriptAmong(
      List<ConversationId> all, boolean fresh, LongFunction<String> time) {
    return new TranscriptParts(
        parts.steps,
        summary(),
        all,
        part -> parts.conversations.get(part).timeline(),
        new ConversationReading(parts.user(), this),
        parts.loadedColleagues(),
        fresh,
        time);
  }

  /** From the ward's first part, or the first after one that an export can no longer show. */
  public ExportParts exportWard(boolean discloseKeys) {
    ConversationHistory first = this;
    for (ConversationId part : parts.wardParts.before(id).reversed()) {
      if (ExportParts.wasErasedLater(of(part).active().state)) {
        break;
      }
      first = of(part);
    }
    return first.export(discloseKeys);
  }

  /** From this part on. */
  public ExportParts export(boolean discloseKeys) {
    return new ExportParts(
        id,
        parts.conversations,
        result -> WardCheck.runBriefly(id, parts, result),
        parts.services,
        discloseKeys);
  }

  @Override
  public ConversationHistory of(ConversationId other) {
    return new ConversationHistory(other, parts);
  }

  @Override
  public List<ConversationId> parts() {
    return Stream.concat(parts.wardParts.before(id).stream(), parts.wardParts.line(id).stream())
        .toList();
  }

  @Override
  public Summary summary() {
    return active().summary();
  }

  @Override
  public DeviceTime time() {
    return parts.clock.now();
  }

  @Override
  public List<Item> between(long from, long through) {
    return tryBetween(from, through)
        .orElseThrow(() -> new ChainmailException("this device has yet to fetch entry " + from));
  }

  @Override
  public Optional<List<Item>> tryBetween(long from, long through) {
    Optional<List<Item>> stored = active().timeline().stored(from, through);
    if (stored.isEmpty()) {
      prefetch(from);
    }
    return stored;
  }

  @Override
  public void prefetch(long index) {
    // Each fetch wakes the outbox, whose conditions would ask for another in the same step.
    Place wanted = new Place(id, index);
    if (parts.relay.isOnline() && parts.prefetching.add(wanted)) {
      Runnable end =
          () -> parts.steps.task(() -> parts.prefetching.remove(wanted)).in(PAUSE_MILLIS);
      from(index, 1, Callback.of(_ -> end.run(), _ -> end.run()));
    }
  }

  @Override
  public List<Unsent> unsent() {
    return new ConversationCore(id, parts).unsent();
  }

  @Override
  public Set<UserId> services() {
    return parts.serviceAccounts.all();
  }

  @Override
  public ReadMark readMark() {
    return parts.readMarks(id).own();
  }

  @Override
  public boolean addToReadMark(ReadMark more) {
    return parts.readMarks(id).add(more);
  }

  private ActiveConversation active() {
    return parts.conversations.get(id);
  }

  private static long bounded(long index) {
    return Math.clamp(index, 0, Long.MAX_VALUE / 2);
  }
}
