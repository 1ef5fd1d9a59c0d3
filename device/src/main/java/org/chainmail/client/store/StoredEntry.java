package org.chainmail.client.store;

import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Link;

/**
 * A verified entry at its position.
 *
 * @param link lacks its subtrees if the entry lies before the checkpoint that the device joined at
 */
public record StoredEntry(long index, Hash previous, Link link, Entry entry) {
  public Hash hash() {
    return link.hash();
  }

  public boolean changesRoster() {
    return entry.header().kind() == Kind.FOUND || entry.header().kind() == Kind.MEMBERS;
  }

  public Head head() {
    return new Head(index, link.hash());
  }
}
