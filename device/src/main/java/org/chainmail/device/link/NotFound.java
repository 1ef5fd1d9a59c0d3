package org.chainmail.device.link;

import org.chainmail.client.ChainmailException;

/** The relay says that there is no such thing. After any other failure, there may be. */
public final class NotFound extends ChainmailException {
  private static final long serialVersionUID = 1;

  NotFound(String message) {
    super(message);
  }
}
