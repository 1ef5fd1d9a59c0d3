package org.chainmail.wire;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Reserves loopback ports for servers whose addresses must be known before they start, or must
 * outlast a restart. Such a port looks free meanwhile, so the first UDP port of its block is held
 * as a lock between processes, for as long as this one runs.
 */
public final class Ports {
  public static final int HIGHEST = 65_535;

  // Below the range of outgoing connections, one of which could take a stopped server's port.
  private static final int FIRST = 20_000;
  private static final int BLOCK = 50;
  private static final int BLOCKS = 250;

  private static final List<DatagramSocket> LOCKS = new ArrayList<>();
  private static int nextSingle;

  private Ports() {}

  /** One port, which is free for UDP too: a block's first is its lock. */
  public static synchronized int free() {
    if (nextSingle % BLOCK == 0) {
      nextSingle = freeBlock(BLOCK) + 1;
    }
    return nextSingle++;
  }

  /** The first of some consecutive ports. */
  public static synchronized int freeBlock(int count) {
    int blocks = Math.ceilDiv(count, BLOCK);
    int places = BLOCKS - blocks + 1;
    int offset = ThreadLocalRandom.current().nextInt(BLOCKS);
    for (int i = 0; i < places; i++) {
      int first = FIRST + (offset + i) % places * BLOCK;
      if (reserve(first, blocks)) {
        return first;
      }
    }
    String problem = "Found no %d free ports.".formatted(count);
    throw new UncheckedIOException(problem, new BindException(problem));
  }

  public static boolean areFree(int first, int count) {
    return IntStream.range(first, first + count).allMatch(Ports::isFree);
  }

  /** Locks before it looks, because looking takes for a moment a port that its holder may need. */
  private static boolean reserve(int first, int blocks) {
    int held = LOCKS.size();
    if (IntStream.range(0, blocks).allMatch(block -> lock(first + block * BLOCK))
        && areFree(first, blocks * BLOCK)) {
      return true;
    }
    while (LOCKS.size() > held) {
      LOCKS.removeLast().close();
    }
    return false;
  }

  private static boolean lock(int port) {
    try {
      return LOCKS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (IOException heldElsewhere) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
