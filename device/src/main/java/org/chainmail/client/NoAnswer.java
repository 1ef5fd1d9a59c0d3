package org.chainmail.client;

/** A server is silent or cannot serve for now. What it was asked may or may not have been done. */
public final class NoAnswer extends ChainmailException {
  private static final long serialVersionUID = 1;

  public NoAnswer(String message) {
    super(message);
  }
}
