package org.chainmail.protocol;

/** The limits that every implementation shares. */
public final class Limits {
  /** The first byte of every entry, certificate, receipt and state. */
  public static final int FORMAT_VERSION = 1;

  /** How far back an entry's base may lie. */
  public static final int BASE_REACH = 4096;

  public static final int CHECKPOINT_INTERVAL = 1024;
  public static final int RUN_ENTRIES = 64;
  public static final int MEMBERS = 10_000;

  /** In one entry that seats users. */
  public static final int CARRIED_REVOCATIONS = 4096;

  /** Any member may open epochs, so only the newest stay open, which bounds a chain's state. */
  public static final int OPEN_EPOCHS = 1024;

  /** The plaintext of one message. */
  public static final int TEXT_BYTES = 128 * 1024;

  /** One body, and also all the bodies of a run together. */
  public static final int BODY_BYTES = 1024 * 1024;

  public static final int FRAME_BYTES = 8 * 1024 * 1024;
  public static final int CHUNK_BYTES = 256 * 1024;

  /** One user's chunks in one shard that no message cites: forty of the largest files. */
  public static final int UNCITED_CHUNKS = 4096;

  public static final int MARK_BYTES = 1024;

  /** The messages of a conversation with this many members wait for no others at the relay. */
  public static final int HURRIED_MEMBERS = 64;

  private Limits() {}

  /** Devices know of this many service accounts. Any more owe acknowledgements, as people do. */
  public static final int LISTED_SERVICES = 1024;
}
