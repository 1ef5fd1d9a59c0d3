package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;

/** Lets JRaft keep its term and vote in the replica's checked state file. */
record VoteAdapter(ReplicaContext context) implements RaftMetaStorage {
  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public long getTerm() {
    return context.term();
  }

  @Override
  public PeerId getVotedFor() {
    String node = context.store().state().getVotedFor();
    return node.isEmpty() ? PeerId.emptyPeer() : PeerIds.of(node);
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(getTerm(), candidate);
  }

  @Override
  public boolean setTermAndVotedFor(long term, PeerId candidate) {
    String node = candidate.isEmpty() ? "" : candidate.getIp();
    return context.attempt(
        () -> context.store().update(state -> state.setTerm(term).setVotedFor(node)));
  }

  @Override
  public void shutdown() {}
}
