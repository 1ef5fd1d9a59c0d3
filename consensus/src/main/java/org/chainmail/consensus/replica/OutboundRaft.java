package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.Positions;

/**
 * Carries one replica's Raft requests. JRaft's timeouts are ignored, because the link fails every
 * call when its peer falls silent or is very late, and a call that timed out sooner on a busy peer
 * would only be repeated.
 */
final class OutboundRaft implements RpcClient {
  /** A replica that lags is sent this, plus twice what its shard logs. */
  private static final long CATCH_UP_BYTES_A_SECOND = 10 << 20;

  private RaftNode node;
  private ReplicaContext context;
  private TransferPacer catchUp;

  @Override
  @Initializer
  public boolean init(RpcOptions options) {
    node = ((RaftNode.Options) options).node();
    context = node.context();
    // A faster transfer would crowd out the live traffic on this node's network.
    catchUp =
        new TransferPacer(() -> CATCH_UP_BYTES_A_SECOND + 2 * context.load().recentBytesASecond());
    return true;
  }

  /** JRaft holds locks here, and must get its answer only after this has returned. */
  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      InvokeContext unused,
      InvokeCallback callback,
      long timeoutMillis)
      throws RemotingException {
    String peer = endpoint.getIp();
    PeerRequest.Builder call = context.newRequest();
    switch (request) {
      case AppendEntriesRequest append -> append(peer, append, callback);
      case RequestVoteRequest vote -> {
        if (!vote.getPreVote()) {
          node.calmDown();
        }
        if (vote.getPreVote()
            ? !node.readmission().mayCampaignFor(vote.getTerm())
            : !node.readmission().mayLead()) {
          context
              .lane()
              .execute(() -> callback.complete(null, context.refusal("may not campaign")));
          return;
        }
        call(peer, call.setVote(vote.toByteString()), RequestVoteResponse.parser(), callback);
      }
      case TimeoutNowRequest now ->
          call(peer, call.setTimeoutNow(now.toByteString()), TimeoutNowResponse.parser(), callback);
      case InstallSnapshotRequest install ->
          call(
              peer,
              call.setInstall(install.toByteString()),
              InstallSnapshotResponse.parser(),
              callback);
      // A leader that is deposed just as it starts a read barrier would ask its successor.
      case ReadIndexRequest _ -> throw new RemotingException("only a leader confirms reads");
      default -> throw new UnsupportedOperationException(request.getClass().getName());
    }
  }

  private void call(
      String peer, PeerRequest.Builder request, Parser<?> parser, InvokeCallback callback) {
    var _ =
        send(peer, request, parser)
            .whenCompleteAsync(
                (response, failure) -> callback.complete(response, failure), context.lane());
  }

  private void append(String peer, AppendEntriesRequest request, InvokeCallback callback) {
    long term = request.getTerm();
    long lastIndex = request.getPrevLogIndex() + request.getEntriesCount();
    int bytes = request.getData().size();
    node.onCommitShown(request.getCommittedIndex());
    if (request.getEntriesCount() > 0) {
      node.onSent(Positions.of(request.getEntriesList().getLast().getTerm(), lastIndex));
    }
    var _ =
        send(peer, context.newRequest().setAppend(encode(request)), AppendEntriesResponse.parser())
            .whenComplete(
                (response, failure) -> {
                  Runnable answer = () -> callback.complete(response, failure);
                  boolean accepted =
                      failure == null && response.getSuccess() && response.getTerm() == term;
                  if (accepted
                      && context.store().log().isRecent(lastIndex)
                      && context.services().links().onNetworkThread()) {
                    answer.run(); // It touches no disk, so the usual case saves a thread's wake-up.
                  } else if (accepted && bytes > 0 && othersCanCommitWithout(peer)) {
                    // Holding back the answer holds back the next request, and keeps all in order.
                    catchUp.turnFor(bytes, context.lane()).execute(answer);
                  } else {
                    context.lane().execute(answer);
                  }
                });
    node.lodging().onSent(request);
  }

  /** Shares the entries' bytes, which the link has copied by the time that it is answered. */
  private static ByteString encode(AppendEntriesRequest request) {
    ByteString data = request.getData();
    if (data.isEmpty()) {
      return request.toByteString();
    }
    AppendEntriesRequest rest = request.toBuilder().clearData().build();
    byte[] start = new byte[request.getSerializedSize() - data.size()];
    CodedOutputStream out = CodedOutputStream.newInstance(start);
    try {
      rest.writeTo(out);
      out.writeTag(AppendEntriesRequest.DATA_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      out.writeUInt32NoTag(data.size());
    } catch (IOException e) {
      throw new IllegalStateException("a request outgrew its stated size", e);
    }
    return UnsafeByteOperations.unsafeWrap(start).concat(data);
  }

  private <T> CompletableFuture<T> send(
      String peer, PeerRequest.Builder request, Parser<T> parser) {
    if (context.failure().isDone() && !request.hasTimeoutNow()) {
      return CompletableFuture.failedFuture(context.refusal("has failed"));
    }
    if (context.shuns(peer)) {
      return CompletableFuture.failedFuture(context.refusal("has pledged to shun " + peer));
    }
    return context
        .services()
        .links()
        .call(peer, request.build())
        .thenApply(
            reply -> {
              context.witnesses().keepers().onVote(reply);
              return InboundRaft.parse(parser, reply.getData());
            });
  }

  /** A voter that has been unplugged is reported to serve for a while, but commits stop at once. */
  private boolean othersCanCommitWithout(String peer) {
    return !node.isStalled()
        && context.placement().getVotersList().stream()
                .filter(
                    voter ->
                        !voter.equals(peer)
                            && context.services().reports().serves(voter, context.group()))
                .count()
            >= Groups.majority(context.placement().getVotersCount());
  }

  /** Always true, so that JRaft never pings a dead peer while it holds the replica's lock. */
  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public Object invokeSync(
      Endpoint endpoint, Object request, InvokeContext unused, long timeoutMillis)
      throws RemotingException {
    throw new RemotingException("no call may block");
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicators) {}

  @Override
  public void shutdown() {}

  /** Tells NullAway that JRaft calls this method before any other. */
  private @interface Initializer {}
}
