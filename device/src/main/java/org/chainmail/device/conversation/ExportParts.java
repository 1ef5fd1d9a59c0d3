package org.chainmail.device.conversation;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.Summary;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.Chain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.content.Parts;
import org.chainmail.device.host.Callback;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.evidence.Disclosure;
import org.chainmail.protocol.evidence.ExportWriter;
import org.chainmail.protocol.evidence.SignedHead;
import org.jspecify.annotations.Nullable;

/**
 * A conversation's whole history, as a file that {@link org.chainmail.protocol.evidence.Audit}
 * checks offline. Whatever the device lacks is fetched and verified. After a restore the later
 * parts follow, since they may correct it.
 */
public final class ExportParts implements Parts {

  private static final int PAGE_ENTRIES = 1024;

  private final ActiveConversations conversations;
  private final Consumer<Callback<Boolean>> check;
  private final DeviceServices device;
  private final Signer signer;
  private final boolean discloseKeys;
  private final ByteArrayOutputStream written = new ByteArrayOutputStream();
  private final Set<Hash> retired = new HashSet<>();
  private ConversationId id;
  private Optional<ConversationId> successor = Optional.empty();
  private @Nullable Receipt first;

  /** Whether the device has all that the relay has, and nothing is amiss. */
  private @Nullable Boolean level;

  private @Nullable Chain chain;
  private @Nullable ExportWriter file;
  private Map<Hash, EpochKey> keys = Map.of();
  private long next;

  /**
   * @param check holds every part against the relay and the witness, and gives whether the relay
   *     answered
   * @param discloseKeys includes what opens the messages in the file, and no others
   */
  public ExportParts(
      ConversationId id,
      ActiveConversations conversations,
      Consumer<Callback<Boolean>> check,
      DeviceServices device,
      boolean discloseKeys) {
    this.id = id;
    this.conversations = conversations;
    this.check = check;
    this.device = device;
    signer = device.sending().signer();
    this.discloseKeys = discloseKeys;
  }

  /**
   * Whether it lacks bodies by the order of a later part, for which its own chain has no excuse.
   */
  public static boolean wasErasedLater(ConversationState part) {
    long excused = part.view().access().erasedBefore();
    return part.erasedBefore() > excused
        && (part.view().origin().oldest() > excused
            || part.lastOf(
                    Kind.MESSAGE,
                    excused,
                    Math.min(part.erasedBefore() - 1, part.view().head().index()))
                .filter(last -> last.entry().isErased())
                .isPresent());
  }

  @Override
  public boolean isWhole() {
    return chain != null && next > chain.receipt().head().index();
  }

  /** The head through which its first part was written. */
  public SignedHead head() {
    return SignedHead.sign(Objects.requireNonNull(first), signer);
  }

  @Override
  public void next(Callback<byte[]> part) {
    ActiveConversation active = conversations.get(id);
    Callback<byte[]> caller = device.shared().steps().deferred(part);
    if (level == null) {
      check.accept(
          caller.from(
              answered -> {
                level = answered && isInOrder(conversations.get(id).summary());
                return new byte[0];
              }));
    } else if (chain == null) {
      chain = device.findings().heads().chain(id);
      first = first == null && chain != null ? chain.receipt() : first;
      successor = active.summary().successor();
      // Older epochs' keys come with the entries that opened them.
      active.timeline().entries(0, 1, caller.from(_ -> new byte[0]));
    } else {
      if (next == 0 && discloseKeys) {
        keys = active.state.view().keyring().keys();
      }
      Chain through = chain;
      active
          .timeline()
          .entries(
              next,
              PAGE_ENTRIES,
              device.shared().steps().deferred(part.after(page -> write(page, through, part))));
    }
  }

  private static boolean isInOrder(Summary part) {
    return part.status().missing().isEmpty() && !part.status().isStopped();
  }

  private void write(List<StoredEntry> page, Chain through, Callback<byte[]> part) {
    if (page.isEmpty() || page.getFirst().index() != next) {
      part.fail("entry " + next + " is not available for the export");
      return;
    }
    try {
      file = file == null ? ExportWriter.inParts(signer, written) : file;
      if (next == 0) {
        file.beginPart(through.receipt(), successor.isPresent());
      }
      for (Iterator<StoredEntry> each = page.iterator(); each.hasNext() && !isWhole(); next++) {
        Entry entry = each.next().entry();
        if (entry.isErased() && next >= through.access().erasedBefore()) {
          part.fail(
              next < conversations.get(id).state.erasedBefore()
                  ? "a later part ordered messages here erased, which an export cannot show: make an extract"
                  : "the relay gives message %d without its body, and any order to erase it lies after all that you may read, so an export would not pass an audit: ask a present member for one, or make a transcript"
                      .formatted(next));
          return;
        }
        file.add(entry, disclosure(entry, through));
      }
      if (isWhole() && successor.isPresent()) {
        id = successor.get();
        level = Boolean.TRUE.equals(level) && isInOrder(conversations.get(id).summary());
        chain = null;
        next = 0;
      } else if (isWhole()) {
        file.finish();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e); // It writes to memory.
    }
    byte[] bytes = written.toByteArray();
    written.reset();
    part.accept(bytes);
  }

  private Disclosure disclosure(Entry entry, Chain through) {
    if (Boolean.TRUE.equals(level)) {
      firstVersionEpoch(entry, keys).ifPresent(retired::add);
    }
    Hash epoch = entry.header().epoch();
    EpochKey key = keys.get(epoch);
    boolean closed = retired.contains(epoch) || !through.access().openEpochs().containsKey(epoch);
    return key == null ? Disclosure.NOTHING : MessageBody.disclose(key, closed, entry);
  }

  /** No device seals under an epoch of version 1 any more, though it stays open on the chain. */
  private static Optional<Hash> firstVersionEpoch(Entry entry, Map<Hash, EpochKey> keys) {
    if (entry.header().kind() == Kind.MESSAGE) {
      return Optional.empty();
    }
    return switch (Control.of(entry)) {
      case Control.Found found -> ifFirstVersion(keys.get(found.commitment()), found.sealed());
      case Control.Epoch epoch -> ifFirstVersion(keys.get(epoch.commitment()), epoch.sealed());
      default -> Optional.empty();
    };
  }

  private static Optional<Hash> ifFirstVersion(@Nullable EpochKey key, byte[] sealed) {
    return Optional.ofNullable(key)
        .filter(
            it -> Sealing.openEpoch(it, sealed).filter(box -> box.maker().isEmpty()).isPresent())
        .map(EpochKey::commitment);
  }
}
