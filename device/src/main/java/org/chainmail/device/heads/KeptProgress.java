package org.chainmail.device.heads;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Map;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.witness.Progress;

/**
 * Keeps how far the exchange with the witness has come, so that the next process need not have all
 * its conversations listed. What has been stored since, by a process that died or ran beside the
 * last, is reported again.
 */
public final class KeptProgress {
  private static final String NOTE = "witness-progress";
  private static final String ANNOUNCEMENTS = "witness-announcements";

  /** Most programs that run for long are killed, and never close. */
  private static final long SAVING_MILLIS = 10_000;

  private final DeviceStore store;
  private final Reconciler reconciler;
  private final Task saving;

  // As far as this process's exchange has been told.
  private final EntryCounts entries;
  private long announcements;

  KeptProgress(DeviceStore store, Reconciler reconciler, Steps steps) {
    this.store = store;
    this.reconciler = reconciler;
    saving = steps.task(this::saveOnceSettled);
    Map<ConversationId, Long> heads = store.headIndexes();
    entries = new EntryCounts(heads);
    announcements = storedAnnouncements();
    Progress saved = stored();
    entries
        .grownSince(saved.getEntriesList(), heads)
        .filter(grown -> grown.size() <= Reconciler.MOST_REPEATED)
        .filter(_ -> saved.getAnnouncements() == announcements)
        .ifPresent(
            grown -> {
              reconciler.restore(saved);
              grown.forEach(reconciler::advanced);
            });
  }

  private Progress stored() {
    byte[] note = store.note(NOTE);
    try {
      return note == null ? Progress.getDefaultInstance() : Progress.parseFrom(note);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("the stored progress with the witness does not parse");
    }
  }

  public void onAdvanced(ConversationId id, long added) {
    entries.add(id, added);
    saving.in(SAVING_MILLIS);
  }

  /** No count of entries shows such news, so progress that does not know of it must not be used. */
  public void onAnnounced() {
    announcements++;
    store.putNote(ANNOUNCEMENTS, new Encoder().u64(storedAnnouncements() + 1).toBytes());
  }

  private long storedAnnouncements() {
    return store.note(ANNOUNCEMENTS, Decoder::u64).orElse(0L);
  }

  private void saveOnceSettled() {
    if (reconciler.unsettledCount() <= Reconciler.MOST_REPEATED) {
      save();
    } else {
      saving.in(SAVING_MILLIS);
    }
  }

  public void save() {
    Progress.Builder progress = reconciler.save().toBuilder();
    progress.addAllEntries(entries.asList()).setAnnouncements(announcements);
    store.putNote(NOTE, progress.build().toByteArray());
  }
}
