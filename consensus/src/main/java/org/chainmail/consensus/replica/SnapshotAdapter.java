package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.Voters;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.consensus.storage.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * Lets JRaft use a {@link SnapshotStore}. JRaft's own store checks nothing that it copies. Here it
 * only decides when to save and send, so its calls about single files are never made.
 */
record SnapshotAdapter(ReplicaContext context) implements SnapshotStorage {
  @Override
  public SnapshotWriter create() {
    return new Writer();
  }

  @Override
  public @Nullable SnapshotReader open() {
    Snapshot held = context.store().snapshots().hold();
    return held == null ? null : new Reader(context, held);
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    int slash = uri.lastIndexOf('/');
    SnapshotCopier download =
        new SnapshotDownload(
            context, uri.substring(0, slash), Long.parseLong(uri.substring(slash + 1)));
    download.start();
    return download;
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean setFilterBeforeCopyRemote() {
    return true;
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean init(Void none) {
    return true;
  }

  @Override
  public void shutdown() {}

  /** Holds a snapshot on the disk until it is closed. */
  static final class Reader extends SnapshotReader {
    private final ReplicaContext context;
    private final Snapshot snapshot;
    private final AtomicBoolean closed = new AtomicBoolean();

    Reader(ReplicaContext context, Snapshot snapshot) {
      this.context = context;
      this.snapshot = snapshot;
    }

    Snapshot snapshot() {
      return snapshot;
    }

    @Override
    public SnapshotMeta load() {
      Manifest manifest = snapshot.manifest();
      return SnapshotMeta.newBuilder()
          .setLastIncludedTerm(manifest.getPosition().getTerm())
          .setLastIncludedIndex(snapshot.index())
          .addAllPeers(PeerIds.encode(manifest.getVoters().getNodesList()))
          .addAllOldPeers(PeerIds.encode(manifest.getVoters().getOldNodesList()))
          .build();
    }

    @Override
    public String generateURIForCopy() {
      return context.self() + "/" + snapshot.index();
    }

    @Override
    public void close() {
      if (!closed.getAndSet(true)) {
        context.store().snapshots().release(snapshot);
      }
    }

    @Override
    public String getPath() {
      return snapshot.folder().toString();
    }

    @Override
    public Set<String> listFiles() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Message getFileMeta(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean init(Void none) {
      return true;
    }

    @Override
    public void shutdown() {}
  }

  /** Only carries the position to {@link MachineDriver}, which saves the snapshot. */
  static final class Writer extends SnapshotWriter {
    Manifest.Builder manifest() {
      SnapshotMeta meta = getCurrentMeta();
      return Manifest.newBuilder()
          .setPosition(Positions.of(meta.getLastIncludedTerm(), meta.getLastIncludedIndex()))
          .setVoters(
              Voters.newBuilder()
                  .addAllNodes(PeerIds.decode(meta.getPeersList()))
                  .addAllOldNodes(PeerIds.decode(meta.getOldPeersList())));
    }

    @Override
    public boolean saveMeta(SnapshotMeta meta) {
      return true;
    }

    @Override
    public boolean addFile(String name, Message meta) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean removeFile(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String getPath() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Set<String> listFiles() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Message getFileMeta(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close(boolean keepDataOnError) {}

    @Override
    public void close() {}

    @Override
    public boolean init(Void none) {
      return true;
    }

    @Override
    public void shutdown() {}
  }
}
