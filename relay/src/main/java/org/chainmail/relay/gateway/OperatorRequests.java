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

/** Holds operators to their scopes, and tells the authority what they have had this node do. */
record OperatorRequests(Cluster cluster, DirectoryCopy mirror, Executor slowWork) {
  static Optional<String> whyForbidden(DeviceFrame frame, Certificate operator) {
    boolean onlyReads = frame.hasClusterCommand() && parse(frame.getClusterCommand()).hasStatus();
    return (onlyReads ? Scope.AUDIT : Scope.CLUSTER).whyNotFor(operator);
  }

  CompletableFuture<byte[]> run(ByteString encoded, Certificate operator) {
    ClusterCommand command = parse(encoded);
    CompletableFuture<byte[]> reply = cluster.command(encoded.toByteArray());
    return command.hasStatus()
        ? reply
        : reply.thenApplyAsync(it -> noted(command, it, operator), slowWork);
  }

  private byte[] noted(ClusterCommand command, byte[] reply, Certificate operator) {
    try {
      ClusterReply answer = ClusterReply.parseFrom(reply);
      if (!answer.hasError() || answer.getUnconfirmed()) {
        String words = TextFormat.printer().shortDebugString(command);
        mirror.noteAct(operator, "cluster", answer.hasError() ? "not confirmed: " + words : words);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
    return reply;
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
