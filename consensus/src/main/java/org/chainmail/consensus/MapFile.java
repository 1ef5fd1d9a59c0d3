package org.chainmail.consensus;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.placement.MetaMachine;
import org.chainmail.consensus.storage.DamageException;
import org.chainmail.consensus.storage.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of the cluster map. A map is on the disk before anything acts on it. */
final class MapFile implements MetaMachine.Publisher {
  static final String NAME = "map";
  private static final Logger log = LoggerFactory.getLogger(MapFile.class);

  private final Path file;
  private final Runnable onChange;
  private volatile ClusterMap newest = ClusterMap.getDefaultInstance();

  MapFile(Path data, Runnable onChange) {
    this.file = data.resolve(NAME);
    this.onChange = onChange;
  }

  void load() throws IOException {
    try {
      if (Files.exists(file)) {
        newest = Disk.read(file, ClusterMap.parser());
      }
    } catch (DamageException e) {
      log.error("Waiting for another node to supply the cluster map: {}", e.getMessage());
    }
  }

  /** Version 0 until this node has heard of the cluster. */
  @Override
  public ClusterMap newest() {
    return newest;
  }

  /** Whether a node with this founding hash could be in our cluster. */
  boolean isSameCluster(ByteString founding) {
    return founding.isEmpty() || newest.getVersion() == 0 || founding.equals(newest.getFounding());
  }

  @Override
  public synchronized void publish(ClusterMap map) throws IOException {
    if (map.getVersion() > newest.getVersion() && isSameCluster(map.getFounding())) {
      Disk.write(file, map);
      newest = map;
      onChange.run();
    }
  }

  void backUp(Path destination) throws IOException {
    Disk.write(destination.resolve(NAME), newest);
  }
}
