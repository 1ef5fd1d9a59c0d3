package org.chainmail.wire.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the sockets of one port whose peers have proved nothing, so that they cannot take the
 * descriptors that a server needs for its files. The one that has waited longest makes way: if
 * newcomers were refused instead, a few silent sockets would shut everyone out. Thread-safe.
 */
public final class UnprovenSockets extends ChannelInboundHandlerAdapter {
  /** For a server's files and its other ports. */
  private static final int RESERVED_DESCRIPTORS = 1000;

  private static final int RESERVED_FOR_STRANGERS = 200;

  private static final AttributeKey<UnprovenSockets> HOLDER =
      AttributeKey.valueOf(UnprovenSockets.class, "holder");

  private final int mostStrangers;
  private long mostSockets;
  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
  private int admitted;

  UnprovenSockets(int mostStrangers) {
    this.mostStrangers = mostStrangers;
    long descriptors = descriptorLimit();
    mostSockets = Math.max(descriptors - RESERVED_DESCRIPTORS, descriptors / 2);
  }

  /** How many files and sockets this process may have open. */
  public static long descriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  /** How many peers a server may admit, and still have room for handshakes and its own kind. */
  public static int peersThatFit(int most) {
    long descriptors = descriptorLimit();
    long spare = RESERVED_DESCRIPTORS + RESERVED_FOR_STRANGERS;
    return Math.clamp(Math.max(descriptors / 2, descriptors - spare), 1, most);
  }

  /** Gives up a quarter of its room, to sockets that have yet to reach it. */
  synchronized int cedeRoom(int most) {
    int ceded = Math.clamp(mostSockets / 4, 1, most);
    mostSockets -= ceded;
    return ceded;
  }

  /** Whether so many more could come with none making way. */
  synchronized boolean hasRoomFor(int more) {
    return strangers.size() + more <= Math.min(mostStrangers, mostSockets - admitted);
  }

  /** The peer has proved who it is. Gives false if it has had to make way, or was dialled. */
  public static boolean admit(Channel socket) {
    UnprovenSockets holder = socket.attr(HOLDER).get();
    return holder != null && holder.onAdmitted(socket);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel socket = (Channel) accepted;
    socket.attr(HOLDER).set(this);
    Channel ousted = enter(socket);
    context.fireChannelRead(socket); // Gives it the event loop on which it can be closed.
    var _ = socket.closeFuture().addListener(_ -> onClosed(socket));
    if (ousted != null) {
      var _ = ousted.close();
    }
  }

  private synchronized @Nullable Channel enter(Channel socket) {
    strangers.add(socket);
    if (strangers.size() <= mostStrangers && admitted + strangers.size() <= mostSockets) {
      return null;
    }
    Channel oldest = strangers.removeFirst();
    oldest.attr(HOLDER).set(null);
    return oldest;
  }

  private synchronized boolean onAdmitted(Channel socket) {
    boolean waiting = strangers.remove(socket);
    admitted += waiting ? 1 : 0;
    return waiting;
  }

  private synchronized void onClosed(Channel socket) {
    boolean counted = socket.attr(HOLDER).get() != null;
    admitted -= counted && !strangers.remove(socket) ? 1 : 0;
  }
}
