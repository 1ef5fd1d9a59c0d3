package org.chainmail.frames.directory;

import java.io.IOException;

/** The authority's answer that it will not do something. The message says why, for a person. */
public final class AuthorityRefusal extends IOException {
  private static final long serialVersionUID = 1;

  /** The page acts on these words, so they must not change. */
  public static final String SUBSCRIPTION_ENDED = "the push service has ended that subscription";

  private final boolean stored;

  public AuthorityRefusal(String why) {
    this(why, false);
  }

  public AuthorityRefusal(String why, boolean stored) {
    super(why);
    this.stored = stored;
  }

  /** Whether the change was made, and it is only to confirm it that the authority refuses. */
  public boolean isStored() {
    return stored;
  }
}
