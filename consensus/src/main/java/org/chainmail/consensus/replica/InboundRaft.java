package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.EnumOutter.ErrorType;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.chainmail.consensus.link.RefusedException;
import org.chainmail.consensus.peer.PeerReply;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.Positions;
import org.jspecify.annotations.Nullable;

/** Hands other replicas' Raft requests to JRaft, as far as this replica's standing allows. */
final class InboundRaft {
  private static final long APPLY_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final RaftNode node;
  private final ReplicaContext context;
  private final AtomicInteger appendsInLane = new AtomicInteger();
  private final Set<Answer> unanswered = ConcurrentHashMap.newKeySet();
  private volatile CompletableFuture<PeerReply> installing =
      CompletableFuture.completedFuture(PeerReply.getDefaultInstance());
  private volatile long commitPassedNanos = System.nanoTime();

  InboundRaft(RaftNode node, ReplicaContext context) {
    this.node = node;
    this.context = context;
  }

  /** Network thread only. */
  CompletableFuture<PeerReply> onRequest(PeerRequest request) {
    return switch (request.getRequestCase()) {
      case APPEND -> {
        AppendEntriesRequest append = parse(AppendEntriesRequest.parser(), request.getAppend());
        CompletableFuture<PeerReply> reply = onAppend(request, append);
        // See LogAdapter. The leader counts no answer to a heartbeat towards a commit.
        yield append.getEntriesCount() == 0
            ? reply
            : reply.thenCompose(it -> context.store().log().whenSynced().thenApply(_ -> it));
      }
      case VOTE -> onVote(request, parse(RequestVoteRequest.parser(), request.getVote()));
      case TIMEOUT_NOW -> {
        TimeoutNowRequest now = parse(TimeoutNowRequest.parser(), request.getTimeoutNow());
        require(node.readmission().mayCampaignFor(now.getTerm() + 1), "may not campaign yet");
        yield handle(context.lane(), answer -> node.handleTimeoutNowRequest(now, answer));
      }
      case INSTALL -> {
        InstallSnapshotRequest install =
            parse(InstallSnapshotRequest.parser(), request.getInstall());
        requireSendersMap(request);
        if (Closing.mayHoldARival(context, install.getMeta().getLastIncludedTerm())) {
          context.fail(
              HistoryChanged.diverged("the shard may have been restored again without it"));
          throw context.refusal("is being set aside");
        }
        // A leader asks again after a lost link, and JRaft throws if it is loading the first copy.
        require(installing.isDone(), "is still installing a snapshot");
        // This blocks until the download ends, so it must keep out of the lane.
        installing =
            handle(
                context.services().workers(),
                answer -> {
                  onLeaderHeard(install.getTerm());
                  if (install.getTerm() >= context.term()
                      && install.getMeta().getLastIncludedTerm() > context.store().last().getTerm()
                      && mayBeOverruledIn(install.getMeta().getLastIncludedTerm())) {
                    return giveWay();
                  }
                  return node.handleInstallSnapshot(install, answer);
                });
        yield installing;
      }
      default -> throw context.refusal("does not know that request");
    };
  }

  private CompletableFuture<PeerReply> onAppend(PeerRequest request, AppendEntriesRequest append) {
    if (append.getEntriesList().stream().anyMatch(entry -> entry.getPeersCount() > 0)) {
      requireSendersMap(request);
    }
    // The usual append touches no disk on this thread, so it saves another thread's wake-up.
    boolean routine =
        appendsInLane.get() == 0
            && append.getTerm() == context.term()
            && context.store().log().isRecent(append.getPrevLogIndex());
    if (routine && node.lock().tryLock()) {
      try {
        return handle(Runnable::run, answer -> accept(append, answer));
      } finally {
        node.lock().unlock();
      }
    }
    appendsInLane.incrementAndGet();
    return handle(
        context.lane(),
        answer -> {
          try {
            return accept(append, answer);
          } finally {
            appendsInLane.decrementAndGet();
          }
        });
  }

  private @Nullable Message accept(AppendEntriesRequest append, RpcRequestClosure answer) {
    onLeaderHeard(append.getTerm());
    node.onLeadersWord(append.getTerm(), append.getCommittedIndex());
    if (wouldReplaceApplied(append)) {
      return giveWay();
    }
    Message response = node.handleAppendEntriesRequest(withCommitIfDue(append), answer);
    if (response instanceof ErrorResponse error && isBlockedByBacklog(append, error)) {
      context.fail(
          new RaftException(
              ErrorType.ERROR_TYPE_LOG,
              RaftError.EBUSY,
              "its memory is full of entries that are not yet known to be committed"));
    } else if (contradictsApplied(append, response)) {
      return giveWay();
    } else if (response == null // It is being stored.
        || (response instanceof AppendEntriesResponse reply && reply.getSuccess())) {
      node.unapplied().onCommitted(Math.min(append.getCommittedIndex(), append.getPrevLogIndex()));
    }
    return response;
  }

  private Message giveWay() {
    context.attempt(
        () -> {
          throw context.mayHaveRivals()
              ? HistoryChanged.diverged("the leader lacks an entry that it has applied")
              : Overruled.noted(context);
        });
    return ErrorResponse.newBuilder()
        .setErrorCode(RaftError.EINVAL.getNumber())
        .setErrorMsg("it is being set aside")
        .build();
  }

  /**
   * JRaft takes no more entries until it has applied those in memory, and a new leader commits none
   * until a majority has its whole log. A restart leaves them on the disk alone.
   */
  private boolean isBlockedByBacklog(AppendEntriesRequest append, ErrorResponse error) {
    return error.getErrorCode() == RaftError.EBUSY.getNumber()
        && installing.isDone()
        && append.getCommittedIndex() <= node.getLastAppliedLogIndex();
  }

  /**
   * JRaft would take such entries for the ones that it holds, or hang. So it is first asked whether
   * it holds the last of them, as a heartbeat asks.
   */
  private boolean wouldReplaceApplied(AppendEntriesRequest append) {
    if (!context.mayHaveRivals()
        && append.getPrevLogIndex() >= context.store().log().lastWritten()) {
      return false;
    }
    long overlap = Math.min(append.getEntriesCount(), applied() - append.getPrevLogIndex());
    if (overlap <= 0 || !mayHoldARivalOf(append)) {
      return false;
    }
    AppendEntriesRequest question =
        append.toBuilder()
            .clearEntries()
            .clearData()
            .setCommittedIndex(0)
            .setPrevLogIndex(append.getPrevLogIndex() + overlap)
            .setPrevLogTerm(append.getEntries((int) overlap - 1).getTerm())
            .build();
    return contradictsApplied(question, node.handleAppendEntriesRequest(question, null));
  }

  private boolean contradictsApplied(AppendEntriesRequest append, @Nullable Message response) {
    long index = append.getPrevLogIndex();
    return response instanceof AppendEntriesResponse reply
        && !reply.getSuccess()
        && reply.getTerm() == append.getTerm()
        && installing.isDone()
        && index >= context.store().snapshotIndex()
        && index <= Math.min(applied(), reply.getLastLogIndex())
        && mayHoldARivalOf(append);
  }

  private boolean mayHoldARivalOf(AppendEntriesRequest append) {
    return context.mayHaveRivals() || mayBeOverruledIn(append.getTerm());
  }

  private boolean mayBeOverruledIn(long term) {
    try {
      return Overruled.mayBe(context, applied(), term);
    } catch (IOException e) {
      context.fail(e);
      return false;
    }
  }

  /** No machine sees the entry that begins a term, but JRaft will not replace that either. */
  private long applied() {
    return Longs.max(
        context.applied(),
        node.getLastAppliedLogIndex(),
        node.getLastCommittedIndex(),
        node.unapplied().leftOnDisk(),
        context.witnesses().panel().getIndex());
  }

  /** Nobody waits for a follower to apply, so its machine's thread is woken only now and then. */
  private AppendEntriesRequest withCommitIfDue(AppendEntriesRequest append) {
    long nowNanos = System.nanoTime();
    if (append.getEntriesCount() > 0 && nowNanos - commitPassedNanos < APPLY_EVERY_NANOS) {
      return append.toBuilder().setCommittedIndex(0).build();
    }
    commitPassedNanos = nowNanos;
    return append;
  }

  private void onLeaderHeard(long term) {
    if (term >= context.term()) {
      node.calmDown();
    }
  }

  private CompletableFuture<PeerReply> onVote(PeerRequest request, RequestVoteRequest vote) {
    requireSendersMap(request);
    require(
        node.readmission().mayVoteFor(endOf(vote)),
        "may have had entries that the candidate lacks");
    return handle(
        context.lane(),
        _ -> {
          if (vote.getPreVote()) {
            return onPreVote(vote);
          }
          Message response = node.handleRequestVoteRequest(vote);
          if (response instanceof RequestVoteResponse ballot && ballot.getGranted()) {
            node.onVoteGranted();
          }
          return response;
        });
  }

  /**
   * Grants more than JRaft would, which is safe because a pre-vote decides nothing. JRaft also
   * ignores a candidate that its log does not name as a voter. But a log from a backup may be older
   * than a move, and then such a candidate may be the only one that reaches the floor.
   */
  private Message onPreVote(RequestVoteRequest vote) {
    Message response = node.handlePreVoteRequest(vote);
    return response instanceof RequestVoteResponse ballot
            && !ballot.getGranted()
            && vote.getTerm() >= ballot.getTerm()
            && Groups.hosts(context.placement())
                .containsAll(PeerIds.decode(List.of(vote.getServerId())))
            && (node.readmission().serving()
                ? node.yieldsTo(endOf(vote))
                : node.getLeaderId() == null)
        ? ballot.toBuilder().setGranted(true).build()
        : response;
  }

  private static Position endOf(RequestVoteRequest vote) {
    return Positions.of(vote.getLastLogTerm(), vote.getLastLogIndex());
  }

  /** A replica's map must list every voter that it deals with, for that is whom it will probe. */
  private void requireSendersMap(PeerRequest request) {
    require(context.placement().getVersion() >= request.getPlacementVersion(), "has an older map");
  }

  private void require(boolean condition, String otherwise) {
    if (!condition) {
      throw context.refusal(otherwise);
    }
  }

  /** The handler returns its response, or null and gives it to the closure later. */
  private CompletableFuture<PeerReply> handle(
      Executor executor, Function<RpcRequestClosure, @Nullable Message> handler) {
    Answer answer = new Answer();
    unanswered.add(answer);
    executor.execute(
        () -> {
          try {
            require(!context.stopped(), "has stopped");
            Message response = handler.apply(answer);
            if (response != null) {
              answer.sendResponse(response);
            }
          } catch (RuntimeException e) {
            context.fail(e);
            answer.refuse(e.toString());
          }
        });
    return answer.reply;
  }

  /** JRaft drops some requests as it shuts down, and their senders would wait for ever. */
  void refuseUnanswered() {
    unanswered.forEach(answer -> answer.refuse("it has stopped"));
  }

  static <T> T parse(Parser<T> parser, ByteString bytes) {
    try {
      CodedInputStream in = bytes.newCodedInput();
      in.enableAliasing(true); // Spares a copy of the entries.
      return parser.parseFrom(in);
    } catch (InvalidProtocolBufferException e) {
      throw new RefusedException("a Raft message is malformed: " + e.getMessage());
    }
  }

  private final class Answer extends RpcRequestClosure {
    private final CompletableFuture<PeerReply> reply = new CompletableFuture<>();

    Answer() {
      super(null);
    }

    @Override
    public void sendResponse(Message response) {
      if (response instanceof ErrorResponse error) {
        refuse(error.getErrorMsg());
      } else if (context.failure().isDone()) {
        refuse("it has failed"); // JRaft carries on after it fails to store a term.
      } else {
        unanswered.remove(this);
        reply.complete(PeerReply.newBuilder().setData(response.toByteString()).build());
      }
    }

    @Override
    public void run(Status status) {
      refuse(status.toString());
    }

    void refuse(String reason) {
      unanswered.remove(this);
      reply.completeExceptionally(context.refusal("refused: " + reason));
    }
  }
}
