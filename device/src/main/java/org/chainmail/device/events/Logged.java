package org.chainmail.device.events;

import java.util.Arrays;
import org.chainmail.client.Spans;
import org.chainmail.client.events.Event;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/** How much of one conversation is in the {@link EventLog}. Save it before the step ends. */
public final class Logged {
  private static final String NOTE = "events-of/";

  public final ConversationId id;

  /** Whether its turn has come. After a restore, the part before it comes first. */
  public boolean hasBegun;

  /** Whether a later part began without waiting for this one. */
  public boolean isOvertaken;

  public long next;
  public int alarms;

  /** What {@code Summary.disowning} was when {@link #disowned} was last looked for. */
  public long disowning;

  public Spans disowned = Spans.NONE;

  /** Logged without their keys. */
  public Spans locked = Spans.NONE;

  /** How many keys the device had when the locked messages before {@link #untried} were tried. */
  public int keys;

  public long untried;

  /** A bit for each kind of event that has been given, and still holds. */
  private int standing;

  private final DeviceStore store;
  private final byte[] before;

  public Logged(DeviceStore store, ConversationId id) {
    this.store = store;
    this.id = id;
    var _ = store.note(NOTE + id, this::read);
    before = encode();
  }

  /** True if it has just come to hold. */
  public boolean set(Event.Kind kind, boolean holds) {
    int bit = 1 << EventLog.KINDS.indexOf(kind);
    boolean isNews = holds && (standing & bit) == 0;
    standing = holds ? standing | bit : standing & ~bit;
    return isNews;
  }

  public void save() {
    byte[] now = encode();
    if (!Arrays.equals(now, before)) {
      store.putNote(NOTE + id, now);
    }
  }

  private byte[] encode() {
    Encoder out = new Encoder().version().bool(hasBegun).bool(isOvertaken).u64(next).u32(alarms);
    locked.write(disowned.write(out.u64(disowning)));
    return out.u32(keys).u64(untried).u32(standing).toBytes();
  }

  private Logged read(Decoder in) {
    in.version();
    hasBegun = in.bool();
    isOvertaken = in.bool();
    next = in.u64();
    alarms = in.u32();
    disowning = in.u64();
    disowned = Spans.read(in);
    locked = Spans.read(in);
    keys = in.u32();
    untried = in.u64();
    standing = in.u32();
    return this;
  }
}
