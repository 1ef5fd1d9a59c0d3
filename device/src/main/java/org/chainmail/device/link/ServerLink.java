package org.chainmail.device.link;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.chainmail.device.host.Host;
import org.chainmail.device.host.Socket;
import org.chainmail.device.host.SocketEvents;
import org.chainmail.device.step.Steps;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** One connection to one server, from dialling to closing. */
final class ServerLink<F> implements SocketEvents<F> {
  /** Whoever is told what happens on it. */
  interface Holder<F> {
    default void onOpen(ServerLink<F> link) {}

    void onFrame(ServerLink<F> link, F frame);

    default void onPartOfFrame(ServerLink<F> link) {}

    void onClosed(ServerLink<F> link, String why, boolean saysRevoked);
  }

  final HostAndPort address;
  final long dialledAtMillis;
  final DialPatience patience;

  private final Connector.Owner<F> owner;
  private final UnaryOperator<F> expander;
  private final Steps steps;
  private Holder<F> holder;
  private @Nullable Socket socket;
  private Hash certificate = Hash.ZERO;

  ServerLink(HostAndPort address, Holder<F> holder, Connector.Owner<F> owner, Steps steps) {
    this.address = address;
    this.holder = holder;
    this.owner = owner;
    expander = owner.newExpander();
    this.steps = steps;
    dialledAtMillis = steps.nowMillis();
    patience = new DialPatience(dialledAtMillis);
  }

  void dial(Host host, ServerRole server) {
    socket = host.dial(server, address, this);
  }

  @Override
  public boolean isUrgent() {
    return owner.isUrgent();
  }

  void handTo(Holder<F> next) {
    holder = next;
  }

  void send(List<byte[]> frames) {
    if (socket != null) {
      socket.send(frames);
    }
  }

  /** Nothing is reported after this. */
  void close() {
    if (socket != null) {
      socket.close();
      socket = null;
    }
  }

  @Override
  public void onFirstBytes() {
    patience.onAnswered(steps.nowMillis());
  }

  @Override
  public void onOpen(Hash server) {
    certificate = server;
    closeIfShunned();
    if (socket != null) {
      holder.onOpen(this);
    }
  }

  private void closeIfShunned() {
    if (owner.shuns(certificate)) {
      onClosed("the key of " + address + " is revoked", false);
    }
  }

  @Override
  public void onFrame(byte[] frame) {
    try {
      onParsed(parse(frame));
    } catch (IOException | MalformedException e) {
      onNonsense(e);
    }
  }

  @Override
  public F parse(byte[] frame) throws IOException {
    return expander.apply(owner.parse(frame));
  }

  @Override
  public void onParsed(F frame) {
    closeIfShunned();
    try {
      if (socket != null) {
        holder.onFrame(this, frame);
      }
    } catch (MalformedException e) {
      onNonsense(e);
    }
  }

  private void onNonsense(Exception e) {
    onClosed(address + " sent nonsense: " + e.getMessage(), false);
  }

  @Override
  public void onPartOfFrame() {
    holder.onPartOfFrame(this);
  }

  @Override
  public void onClosed(String why, boolean revoked) {
    if (socket != null) {
      close();
      holder.onClosed(this, why, revoked);
    }
  }
}
