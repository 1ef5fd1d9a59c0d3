package org.chainmail.client.sqlite;

import org.chainmail.client.primitives.Aead;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.protocol.MalformedException;

/** Encrypts a store's secret records, each bound to its name. Another process may replace it. */
final class DataKey {
  private final KeyHolder holder;
  private byte[] key;

  DataKey(byte[] key, KeyHolder holder) {
    this.key = key.clone();
    this.holder = holder;
  }

  /** In a transaction. From then on, a process that replaces the key hands this one the new. */
  void enlist() {
    holder.enlist();
  }

  byte[] lock(byte[] plain, byte[] name) {
    return Aead.seal(key, name, plain, Entropy.SOURCE);
  }

  byte[] unlock(byte[] box, byte[] name) {
    return Aead.open(key, name, box)
        .or(
            () -> {
              takeHandedKey(); // A read need not be in a transaction.
              return Aead.open(key, name, box);
            })
        .orElseThrow(
            () -> new MalformedException("a record is damaged, or belongs to another device"));
  }

  /** Whenever another process has written, so that nothing is locked under a replaced key. */
  void takeHandedKey() {
    key = holder.successorOf(key);
  }

  void close() {
    holder.withdraw();
  }
}
