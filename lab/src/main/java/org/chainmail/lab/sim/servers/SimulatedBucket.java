package org.chainmail.lab.sim.servers;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.chainmail.bucket.Bucket;

/** A bucket in memory, which can be down. */
public final class SimulatedBucket implements Bucket {
  /** Longer than any simulated restore goes back. */
  public static final Duration KEEP = Duration.ofSeconds(30);

  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private int outages;
  private boolean failsAtNextChunk;
  private boolean isFull;

  /** Gives the undoing. */
  public Runnable takeDown() {
    outages++;
    return () -> outages--;
  }

  /** So that an upload is the first call to fail. Gives the undoing. */
  public Runnable takeDownAtNextChunk() {
    failsAtNextChunk = true;
    return () -> outages--;
  }

  /** As S3 does over a quota. */
  public void refuseWrites() {
    isFull = true;
  }

  public Map<String, byte[]> copy() {
    return Map.copyOf(objects);
  }

  public void mount(Map<String, byte[]> copy) {
    objects.clear();
    objects.putAll(copy);
  }

  /** A view of the objects that hold chunks. */
  public Map<String, byte[]> chunks() {
    return Maps.filterKeys(objects, key -> key.startsWith("shard-"));
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    if (isFull) {
      throw new IOException("the bucket is over its quota");
    }
    if (failsAtNextChunk && key.startsWith("shard-")) {
      failsAtNextChunk = false;
      outages++;
    }
    ifUp().put(key, content.clone());
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    return Optional.ofNullable(ifUp().get(key)).map(byte[]::clone);
  }

  @Override
  public void delete(String key) throws IOException {
    ifUp().remove(key);
  }

  @Override
  public void list(String folder, Visitor visitor) throws IOException {
    for (Map.Entry<String, byte[]> each : ifUp().tailMap(folder).entrySet()) {
      if (!each.getKey().startsWith(folder)
          || !visitor.visit(new Item(each.getKey(), each.getValue().length, 0))) {
        return;
      }
    }
  }

  private NavigableMap<String, byte[]> ifUp() throws IOException {
    if (outages > 0) {
      throw new IOException("the bucket is down");
    }
    return objects;
  }
}
