package org.chainmail.cluster;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterReply;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.GetStatus;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.GetLevels;
import org.chainmail.wire.directory.AuthorityCall;
import org.chainmail.wire.directory.LevelSupport;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;

/** Sends an operator's commands to relay nodes, local or not. Thread-safe. */
public final class ClusterAdmin implements AutoCloseable {
  public static final ClusterCommand STATUS =
      ClusterCommand.newBuilder().setStatus(GetStatus.getDefaultInstance()).build();

  private static final int REQUEST = 1;
  private static final int MOST_OPINIONS = 8;

  private final EventLoopGroup loop = Transport.newGroup("operator", 1);
  private final Identity operator;
  private final WebSocketClient client;
  private volatile boolean wasLastOrderAccepted;

  public ClusterAdmin(Identity operator) {
    this.operator = operator;
    this.client = new WebSocketClient(loop, operator.anchor(), ServerRole.RELAY);
  }

  /**
   * Tries the nodes in turn until one carries out the command. Every command is safe to repeat.
   *
   * @param limit for each node
   * @throws ClusterException with each node's reason, if none did
   */
  public ClusterStatus send(List<HostAndPort> nodes, ClusterCommand command, Duration limit) {
    StringBuilder reasons = new StringBuilder();
    boolean mayTakeEffect = false;
    if (!command.hasStatus()) {
      wasLastOrderAccepted = false;
    }
    for (HostAndPort node : nodes) {
      Answer answer = new Answer();
      try {
        ClusterStatus status = ask(node, command, limit, answer).join();
        if (!command.hasStatus()) {
          wasLastOrderAccepted = true;
        }
        return status;
      } catch (CompletionException e) {
        mayTakeEffect |= answer.isOpen && !command.hasStatus();
        Throwable cause = Throwables.getRootCause(e);
        String reason =
            cause instanceof TimeoutException ? "no answer in time" : cause.getMessage();
        reasons.append("\n  ").append(node).append(": ").append(reason);
      }
    }
    if (mayTakeEffect) {
      throw ClusterException.unconfirmed(
          "Not confirmed. The command may still take effect, so see 'chainmail cluster status':"
              + reasons);
    }
    throw new ClusterException(
        nodes.isEmpty()
            ? "No relay node is running. Start the cluster with 'chainmail up'."
            : "No relay node %s:%s"
                .formatted(
                    command.hasStatus() ? "gave its status" : "carried out the command", reasons));
  }

  public Identity operator() {
    return operator;
  }

  /** If so, a failure since then does not undo it. */
  public boolean wasLastOrderAccepted() {
    return wasLastOrderAccepted;
  }

  /**
   * The status as the first node that answers sees it. If that finds the cluster unavailable it may
   * only be cut off itself, so others are asked too, and the one that reaches most nodes is
   * believed.
   */
  public ClusterStatus status(List<HostAndPort> nodes, Duration limit) {
    ClusterStatus first = send(nodes, STATUS, limit);
    if (first.getReady() || (first.getCreated() && nodesUp(first) == first.getNodesCount())) {
      return first;
    }
    int stride = Math.ceilDiv(nodes.size(), MOST_OPINIONS);
    List<CompletableFuture<ClusterStatus>> others =
        Lists.partition(nodes, stride).stream()
            .map(some -> ask(some.getLast(), STATUS, limit, new Answer()).exceptionally(_ -> first))
            .toList();
    return Stream.concat(Stream.of(first), others.stream().map(CompletableFuture::join))
        .max(Comparator.comparing(ClusterStatus::getReady).thenComparingLong(ClusterAdmin::nodesUp))
        .orElseThrow();
  }

  /** Empty if the authority does not answer in time, or runs a release that has no levels. */
  public Optional<LevelSupport> levels(List<HostAndPort> authority, Duration limit) {
    if (authority.isEmpty()) {
      return Optional.empty();
    }
    return AuthorityCall.start(
            loop,
            operator.anchor(),
            authority,
            operator.signer(),
            AuthorityRequest.newBuilder().setLevels(GetLevels.getDefaultInstance()))
        .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
        .handle(
            (reply, _) -> Optional.ofNullable(reply).map(it -> new LevelSupport(it.getLevels())))
        .join();
  }

  /** Has two of the authority's hosts go on without the third, and waits until they do. */
  public void vouchForHosts(List<HostAndPort> authority) throws IOException {
    AuthorityCall.ask(
        operator.anchor(),
        authority,
        operator.signer(),
        AuthorityRequest.newBuilder().setVouch(true));
  }

  private static long nodesUp(ClusterStatus status) {
    return status.getNodesList().stream().filter(NodeStatus::getUp).count();
  }

  public static HostAndPort addressOf(NodeSpec node) {
    return HostAndPort.fromParts(node.getHost(), node.getDevicePort());
  }

  private CompletableFuture<ClusterStatus> ask(
      HostAndPort node, ClusterCommand command, Duration limit, Answer answer) {
    DeviceFrame frame =
        DeviceFrame.newBuilder()
            .setRequest(REQUEST)
            .setClusterCommand(command.toByteString())
            .build();
    CompletableFuture<Connection> connecting =
        client.connect(node, operator.signer(), Route.DIRECT, _ -> answer);
    return connecting
        .thenCompose(
            connection -> {
              answer.isOpen = true;
              connection.send(frame);
              return answer.status;
            })
        .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete(
            (_, _) -> {
              connecting.cancel(false);
              var _ = connecting.thenAccept(Connection::close);
            });
  }

  @Override
  public void close() {
    Transport.shutDown(loop);
  }

  private static final class Answer implements FrameHandler {
    private final CompletableFuture<ClusterStatus> status = new CompletableFuture<>();
    private List<String> authority = List.of();

    /** The command has left, and the node has not said that it did nothing. */
    private volatile boolean isOpen;

    @Override
    public void onFrame(ByteBuf bytes) throws IOException {
      RelayFrame frame = RelayFrame.parseFrom(bytes.nioBuffer());
      if (frame.hasWelcome()) {
        authority = frame.getWelcome().getAuthorityList();
      }
      if (frame.getRequest() != REQUEST) {
        return;
      }
      ClusterReply reply = ClusterReply.parseFrom(frame.getClusterReply());
      if (reply.hasStatus()) {
        status.complete(reply.getStatus().toBuilder().addAllAuthority(authority).build());
      } else {
        String reason = frame.hasFailure() ? frame.getFailure().getDetail() : reply.getError();
        isOpen = reply.getUnconfirmed();
        status.completeExceptionally(new ClusterException(reason));
      }
    }

    @Override
    public void onClose(Disconnect why) {
      status.completeExceptionally(why);
    }
  }
}
