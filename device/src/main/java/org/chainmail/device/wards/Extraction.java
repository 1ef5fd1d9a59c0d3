package org.chainmail.device.wards;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.client.Extracted;
import org.chainmail.client.Item;
import org.chainmail.client.Letter;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.EntryProof;
import org.chainmail.device.content.Chunks;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.Parts;
import org.chainmail.device.conversation.ActiveConversation;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Done;
import org.chainmail.device.link.CallerRequests;
import org.chainmail.device.link.NotFound;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.protocol.evidence.ExportWriter;
import org.chainmail.protocol.evidence.Extent;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.FetchCheckpoint;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/**
 * Writes an extract: every entry from the first message of some dates to the last, with what opens
 * those messages and their files. Senders date their own messages, so all are read to find them. A
 * message that cannot be read bears no date, and is taken if its neighbours' dates allow.
 */
public final class Extraction implements Parts {
  private static final int PAGE_ENTRIES = 1024;

  private final Signer signer;
  private final ActiveConversations conversations;
  private final Chunks chunks;
  private final ConversationId id;
  private final Steps steps;
  private final CallerRequests requests;
  private final long fromMillis;
  private final long untilMillis;
  private final Callback<Done> result = Callback.of(_ -> {}, why -> reader().fail(why));
  private final ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
  private final List<Long> disowned = new ArrayList<>();
  private final Deque<StoredEntry> page = new ArrayDeque<>();
  private final DatedRange range;
  private CorrectedMessages corrected = new CorrectedMessages(false);
  private final ConversationReading reading;
  private final Consumer<Callback<Boolean>> check;
  private long first = -1;
  private long last = -1;
  private long lastLocked = -1;
  private boolean anyRead;
  private boolean lacksEntries;
  private long messages;
  private long unreadable;
  private long files;
  private long missingFiles;
  private @Nullable Callback<byte[]> reader;
  private @Nullable Runnable rest = this::start;

  private interface Writing {
    void run() throws IOException;
  }

  /** {@code check} brings the ward up to date, and holds it against the witness. */
  public Extraction(
      Signer signer,
      ActiveConversations conversations,
      Chunks chunks,
      ConversationReading reading,
      Consumer<Callback<Boolean>> check,
      long fromMillis,
      long untilMillis) {
    this.signer = signer;
    this.conversations = conversations;
    this.chunks = chunks;
    this.reading = reading;
    this.check = check;
    id = chunks.id();
    steps = chunks.steps();
    requests = chunks.requests();
    this.fromMillis = Math.max(0, fromMillis);
    this.untilMillis = Math.clamp(untilMillis, 0, Long.MAX_VALUE / 4);
    range = new DatedRange(this.fromMillis, this.untilMillis);
  }

  @Override
  public boolean isWhole() {
    return rest == null;
  }

  @Override
  public void next(Callback<byte[]> part) {
    reader = steps.deferred(part);
    Objects.requireNonNull(rest).run();
  }

  /** Complete once it is whole. */
  public Extracted contents() {
    return new Extracted(first, last, messages, unreadable, files, missingFiles);
  }

  private void start() {
    check.accept(result.after(_ -> later(this::findRange)));
  }

  private void findRange() {
    Summary summary = active().summary();
    lacksEntries = lacksEntriesFrom(summary);
    corrected = new CorrectedMessages(summary.charter().restored().isPresent());
    findRange(0, summary.shown());
  }

  private void findRange(long from, long through) {
    active()
        .timeline()
        .from(
            from,
            PAGE_ENTRIES,
            result.after(
                items -> {
                  for (Message message : Item.messagesIn(items)) {
                    if (message.letter().isPresent()) {
                      range.addDated(message.index(), message.atMillis());
                    } else {
                      range.addUndated(message.index());
                    }
                    if (message.legibility() == Message.Legibility.AWAITING_KEY) {
                      lastLocked = message.index();
                    }
                    anyRead |= message.letter().isPresent();
                    if (message.disowned()) {
                      disowned.add(message.index());
                    }
                  }
                  if (!items.isEmpty() && items.getLast().index() < through) {
                    later(() -> findRange(items.getLast().index() + 1, through));
                  } else {
                    range
                        .end()
                        .ifPresentOrElse(
                            this::onRangeFound,
                            () -> result.fail("no message there is of those dates" + otherParts()));
                  }
                }));
  }

  private String otherParts() {
    Summary summary = active().summary();
    return Stream.concat(
            summary.predecessor().map(Control.Predecessor::conversation).stream(),
            summary.successor().stream())
        .map(other -> "; part of this conversation lies in " + other + ", so try that")
        .collect(Collectors.joining());
  }

  private void onRangeFound(Spans.Span span) {
    first = span.from();
    last = span.through();
    // One in the range is counted, and the file shows it as undisclosed. One after it would be
    // left out, and may be a correction.
    if (lastLocked >= 0 && !anyRead) {
      result.fail(
          "this device has yet to be given the conversation's key: a member's device must come online");
    } else if (lastLocked > last) {
      result.fail(
          "this device lacks the key to message %d, which may correct one of those dates: a member's device must come online, or the dates must reach that far"
              .formatted(lastLocked));
    } else {
      later(this::annotate);
    }
  }

  /** A correction can lie anywhere after the range, in this part or a later one. */
  private void annotate() {
    Summary summary = active().summary();
    List<ConversationId> unfetched = reading.unfetchedLaterParts(summary);
    if (!unfetched.isEmpty()) {
      conversations
          .get(unfetched.getFirst())
          .timeline()
          .from(0, 1, result.after(_ -> later(this::annotate)));
    } else if (reading.readTowards(first, summary)) {
      later(this::annotate);
    } else {
      Annotations annotations = reading.annotationsSince(first, summary);

      later(() -> findCorrected(first, annotations));
    }
  }

  /** Whether a receipt shows entries, here or in a later part, that the device has not read. */
  private boolean lacksEntriesFrom(Summary part) {
    return part.status().missing().isPresent()
        || part.shown() < part.head().index()
        || part.status().state() == Status.State.FORKED
        || part.successor()
            .filter(next -> lacksEntriesFrom(conversations.get(next).summary()))
            .isPresent();
  }

  private void findCorrected(long from, Annotations annotations) {
    long through = Math.min(last, from + PAGE_ENTRIES - 1);
    Item.messagesIn(active().timeline().stored(from, through).orElseThrow())
        .forEach(message -> corrected.add(message, annotations));
    if (through < last) {
      later(() -> findCorrected(through + 1, annotations));
    } else {
      prove(Objects.requireNonNull(active().state.view().receipt()));
    }
  }

  private void prove(Receipt receipt) {

    requests.ask(
        id.shard(),
        EntryProof.request(id, last, receipt.head().index()),
        RelayFrame.KindCase.PROOFS,
        reply ->
            EntryProof.first(id, reply)
                .map(EntryProof::proof)
                .filter(
                    proof ->
                        proof.earlier().index() == last
                            && receipt.statement().includes(proof.earlier(), proof.path())),
        result.after(
            (PrefixProof proof) ->
                fetchSnapshot(result.after(snapshot -> open(receipt, snapshot, proof)))));
  }

  private void fetchSnapshot(Callback<byte[]> then) {
    long checkpoint = Extent.checkpointFor(first);
    if (checkpoint < 0) {
      then.accept(new byte[0]);
      return;
    }
    // It is the right one if an entry that this device has verified cites it.
    List<Hash> cited =
        active().state.entries(checkpoint + 1, first).stream()
            .map(stored -> stored.entry().header())
            .filter(header -> ChainState.checkpointIndex(header.base().index()) == checkpoint)
            .map(Header::checkpoint)
            .limit(1)
            .toList();
    requests.ask(
        id.shard(),
        DeviceFrame.newBuilder()
            .setFetchCheckpoint(
                FetchCheckpoint.newBuilder()
                    .setConversation(Protos.bytes(id))
                    .setIndex(checkpoint)),
        RelayFrame.KindCase.CHECKPOINT,
        reply ->
            Optional.of(reply.getCheckpoint().getSnapshot().toByteArray())
                .filter(
                    snapshot -> cited.stream().allMatch(Purpose.CHECKPOINT.hash(snapshot)::equals)),
        then);
  }

  private void open(Receipt receipt, byte[] snapshot, PrefixProof proof) {
    disowned.removeIf(index -> index < first || index > last);
    Extent extent =
        new Extent(
            snapshot,
            first,
            proof,
            active().state.view().title(),
            fromMillis,
            untilMillis,
            disowned,
            corrected.corrections(),
            Optional.of(corrected.marks()),
            corrected.beyond(lacksEntries));
    write(
        () ->
            copy(
                new ExportWriter(receipt, Optional.of(extent), signer, unwritten),
                Extent.checkpointFor(first) + 1));
  }

  /** A page in each step, or as far as a message whose file must be fetched. */
  private void copy(ExportWriter out, long from) throws IOException {
    if (from > last) {
      out.finish();
      later(null);
      return;
    }
    View view = active().state.view();
    if (page.isEmpty()) {
      page.addAll(active().state.entries(from, Math.min(last, from + PAGE_ENTRIES - 1)));
    }
    long end = page.getLast().index() + 1;
    for (StoredEntry stored = page.poll(); stored != null; stored = page.poll()) {
      Entry entry = stored.entry();
      if (entry.header().kind() != Kind.MESSAGE || stored.index() < first) {
        out.add(
            entry.header().kind() == Kind.MESSAGE ? entry.withBodyErased() : entry,
            Disclosure.NOTHING);
        continue;
      }
      // A key of the first format would open the rest of its epoch, so it is never given.
      EpochKey key = view.keyring().keys().get(entry.header().epoch());
      Disclosure disclosure =
          key == null ? Disclosure.NOTHING : MessageBody.disclose(key, false, entry);
      Optional<Letter> letter = MessageBody.open(disclosure, entry);
      long index = stored.index();
      List<Hash> chunks =
          letter.map(it -> corrected.chunksOf(index, it.payload())).orElse(List.of());
      messages++;
      unreadable += letter.isPresent() ? 0 : 1;
      if (!chunks.isEmpty()) {
        long next = index + 1;
        fetchFile(
            chunks,
            new ArrayList<>(),
            got ->
                write(
                    () -> {
                      out.add(entry, disclosure, got);
                      later(() -> write(() -> copy(out, next)));
                    }));
        return;
      }
      out.add(entry, disclosure);
    }
    later(() -> write(() -> copy(out, end)));
  }

  private void fetchFile(List<Hash> chunks, List<byte[]> got, Consumer<List<byte[]>> then) {
    if (got.size() == chunks.size()) {
      files++;
      then.accept(got);
      return;
    }
    this.chunks.get(
        chunks.get(got.size()),
        Callback.of(
            chunk -> {
              got.add(chunk);
              fetchFile(chunks, got, then);
            },
            why -> {
              if (why instanceof NotFound) {
                missingFiles++;
                then.accept(List.of());
              } else {
                result.fail(why);
              }
            }));
  }

  private void write(Writing writing) {
    try {
      writing.run();
    } catch (IOException e) {
      throw new IllegalStateException("memory cannot fail to be written", e);
    }
  }

  /** Ends a part. The work is done when the next is asked for. */
  private void later(@Nullable Runnable work) {
    rest = work;
    reader().accept(unwritten.toByteArray());
    unwritten.reset();
  }

  private Callback<byte[]> reader() {
    return Objects.requireNonNull(reader);
  }

  private ActiveConversation active() {
    return conversations.get(id);
  }
}
