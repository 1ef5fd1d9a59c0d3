package org.chainmail.relay.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.TextFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.chainmail.consensus.Cluster;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterReply;
import org.chainmail.protocol.Certificate;
import org.chainmail.wire.directory.DirectoryCopy;
import org.chainmail.wire.directory.Scope;
import org.chainmail.wire.relay.DeviceFrame;
import org.jspecify.annotations.Nullable;

/** Holds operators to their scopes, and tells the authority what they have had this node do. */
record OperatorRequests(Cluster cluster, DirectoryCopy mirror, Executor slowWork) {
  private static final String UNCONFIRMED = "not confirmed: ";

  static Optional<String> whyForbidden(DeviceFrame frame, Certificate operator) {
    boolean onlyReads = frame.hasClusterCommand() && parse(frame.getClusterCommand()).hasStatus();
    return (onlyReads ? Scope.AUDIT : Scope.CLUSTER).whyNotFor(operator);
  }

  CompletableFuture<byte[]> run(ByteString encoded, Certificate operator) {
    ClusterCommand command = parse(encoded);
    if (command.hasStatus()) {
      return cluster.command(encoded.toByteArray());
    }
    String words = TextFormat.printer().shortDebugString(command);
    return CompletableFuture.supplyAsync(
            () -> mirror.beginAct(operator, "cluster", UNCONFIRMED + words), slowWork)
        .thenCompose(
            log ->
                cluster
                    .command(encoded.toByteArray())
                    .whenCompleteAsync((reply, _) -> log.accept(toLog(words, reply)), slowWork));
  }

  private static Optional<String> toLog(String words, byte @Nullable [] reply) {
    if (reply == null) {
      return Optional.of(UNCONFIRMED + words);
    }
    try {
      ClusterReply answer = ClusterReply.parseFrom(reply);
      return answer.hasError()
          ? Optional.of(UNCONFIRMED + words).filter(_ -> answer.getUnconfirmed())
          : Optional.of(words);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The cluster itself says what is wrong with one that cannot be read. */
  private static ClusterCommand parse(ByteString command) {
    try {
      return ClusterCommand.parseFrom(command);
    } catch (InvalidProtocolBufferException _) {
      return ClusterCommand.getDefaultInstance();
    }
  }
}
