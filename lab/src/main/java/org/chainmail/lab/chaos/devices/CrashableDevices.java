package org.chainmail.lab.chaos.devices;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.chainmail.cluster.JavaCommand;
import org.chainmail.cluster.Launch;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.lab.checker.Observation;

/** Real devices, each with a folder on disk, dealt to processes that can crash. Thread-safe. */
public final class CrashableDevices implements AutoCloseable {
  private final Path folder;
  private final LocalCluster cluster;
  private final Recording recording;
  private final Function<String, Map<String, Order.Open.Relay>> relaysOfHost;
  private final Map<String, Launch> launches;
  private final Map<String, HostProcess> running = new HashMap<>();
  private final Map<String, String> userOfDevice = new LinkedHashMap<>();
  private final Map<String, Order.Open> online = new LinkedHashMap<>();
  private final Map<String, Long> copiedAt = new HashMap<>();
  private long orders;

  /**
   * Starts one process for each launch, under its name.
   *
   * @param relaysOfHost see {@link Order.Open}
   */
  public CrashableDevices(
      Path folder,
      LocalCluster cluster,
      Map<String, Launch> launches,
      Function<String, Map<String, Order.Open.Relay>> relaysOfHost,
      Recording recording)
      throws IOException {
    this.folder = Files.createDirectories(folder).toAbsolutePath();
    this.cluster = cluster;
    this.relaysOfHost = relaysOfHost;
    this.recording = recording;
    this.launches = new TreeMap<>(launches);
    for (String host : hosts()) {
      restart(host);
    }
  }

  public List<String> hosts() {
    return List.copyOf(launches.keySet());
  }

  /** By the last character of its name, so that numbered devices alternate. */
  public String hostOf(String device) {
    return hosts().get(device.charAt(device.length() - 1) % launches.size());
  }

  public synchronized List<String> devices() {
    return List.copyOf(userOfDevice.keySet());
  }

  public synchronized List<String> devicesOn(String host) {
    return devices().stream().filter(device -> host.equals(hostOf(device))).toList();
  }

  /** Blocks while the authority certifies the device, which stays offline until it is opened. */
  public void enrol(String device, String user) throws IOException {
    cluster.enroll(user, home(device));
    synchronized (this) {
      userOfDevice.put(device, user);
    }
  }

  /** The device stays open through its host's crashes, until it is closed. */
  public synchronized void open(String device) {
    String user = userOfDevice.get(device);
    if (user != null && !online.containsKey(device)) {
      Order.Open open =
          new Order.Open(device, user, home(device).toString(), relaysOfHost.apply(hostOf(device)));
      online.put(device, open);
      tell(open);
    }
  }

  public synchronized void close(String device) {
    tell(new Order.Close(device));
    online.remove(device);
  }

  /** An order for a device that is closed or has crashed is dropped, as nobody could give it. */
  public synchronized void tell(Order order) {
    HostProcess host = running.get(hostOf(order.device()));
    if (host != null && online.containsKey(order.device())) {
      host.tell(order);
      orders += order instanceof Order.ReadBack ? 0 : 1;
    }
  }

  /** How many orders have been given, other than to read back. */
  public synchronized long orders() {
    return orders;
  }

  public void crash(String host) {
    HostProcess process;
    synchronized (this) {
      process = running.remove(host);
    }
    // Outside the lock, since those who listen to its last events may give orders.
    if (process != null) {
      process.kill();
    }
  }

  public synchronized void restart(String host) throws IOException {
    if (!running.containsKey(host)) {
      Path scratch = folder.resolve(host + ".tmp");
      Disks.delete(scratch); // A killed JVM leaves its unpacked native libraries behind.
      Launch launch =
          Objects.requireNonNull(launches.get(host))
              .withJvmOptions("-Djava.io.tmpdir=" + Files.createDirectory(scratch));
      List<String> command = JavaCommand.of(HostMain.class.getName(), launch);
      command.add(HexFormat.of().formatHex(cluster.trustAnchor().encode()));
      running.put(host, new HostProcess(host, folder.resolve(host + ".log"), command, recording));
      devicesOn(host).stream().map(online::get).filter(Objects::nonNull).forEach(this::tell);
    }
  }

  /** Copies the folder of a device whose host has crashed. */
  public synchronized void copy(String device) throws IOException {
    Disks.copy(home(device), folder.resolve(device + ".copy"));
    copiedAt.put(device, Recording.now());
  }

  /** Puts the last copy back, while the device's host is down. */
  public void restore(String device) throws IOException {
    Disks.copy(folder.resolve(device + ".copy"), home(device));
    long copyTime;
    synchronized (this) {
      copyTime = Objects.requireNonNull(copiedAt.get(device));
    }
    recording.add(new Observation.Restored(Recording.now(), device, copyTime));
  }

  @Override
  public void close() {
    hosts().forEach(this::crash);
  }

  private Path home(String device) {
    return folder.resolve(device);
  }
}
