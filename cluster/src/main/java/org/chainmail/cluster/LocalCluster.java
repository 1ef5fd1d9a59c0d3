package org.chainmail.cluster;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.chainmail.authority.Authority;
import org.chainmail.authority.group.HostGroup;
import org.chainmail.client.DeviceFolder;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.directory.LevelSupport;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * A whole cluster in one folder: the authority, witnesses and relay nodes, each a real process. The
 * folder is all the state there is, so any later command can {@link #open} it and carry on. A
 * folder laid out for several hosts is copied to each, which then starts its own servers.
 *
 * <p>Methods throw {@link ClusterException}, whose message is fit for a user. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  /** Generous, because many JVMs may be starting on few cores. */
  private static final Duration START_LIMIT = Duration.ofMinutes(3);

  private static final Duration SERVE_LIMIT = Duration.ofMinutes(1);
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(3);
  private static final Duration COMMAND_LIMIT = Duration.ofSeconds(30);
  private static final Duration INVITATION_LIFETIME = Duration.ofHours(1);
  private static final String OPERATOR = "operator";
  private static final String INITIALIZED = "initialized";

  private final Path dir;
  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private final Supplier<Identity> operator = Suppliers.memoize(this::loadOperator);
  private Layout layout;
  private Launch launch = Launch.fromEnvironment();
  private @Nullable ClusterAdmin admin;

  private LocalCluster(Path dir, Layout layout) throws IOException {
    this.dir = dir.toRealPath();
    this.layout = layout;
    layout.places().forEach(place -> servers.add(new Server(this.dir, place)));
  }

  public static boolean existsIn(Path dir) {
    return Files.exists(dir.resolve(Layout.FILE));
  }

  /** Lays out the folder: keys, certificates and configuration. Starts nothing. */
  public static LocalCluster create(Path dir, ClusterPlan plan) throws IOException {
    return create(dir, plan, Level.NEWEST);
  }

  public static LocalCluster create(Path dir, ClusterPlan plan, Level level) throws IOException {
    if (existsIn(dir)) {
      throw new ClusterException(dir + " already holds a cluster.");
    }
    Layout layout = Layout.of(plan);
    var _ = layout.init();
    LocalCluster cluster = new LocalCluster(Files.createDirectories(dir), layout);
    cluster.servers.stream().filter(Server::isLocal).forEach(Server::requireFreePorts);
    try (Authority authority = Authority.create(cluster.authorityFolder(), level)) {
      authority.newIdentity(Role.OPERATOR, OPERATOR).save(cluster.operatorFolder());
      for (Server server : cluster.servers) {
        cluster.layOut(server, authority::newIdentity);
      }
    }
    cluster.shareAuthorityKey();
    layout.write(dir); // Last, so that a folder with this file is whole.
    return cluster;
  }

  public static LocalCluster open(Path dir) throws IOException {
    return new LocalCluster(dir, Layout.read(dir));
  }

  public Path dir() {
    return dir;
  }

  /** The authority, then the witnesses, then the nodes. */
  public List<Server> servers() {
    return List.copyOf(servers);
  }

  public List<Server> nodes() {
    return all(Server.Kind.NODE);
  }

  /** The nodes that devices are sent to. */
  public List<Server> gateways() {
    return nodes().stream().filter(node -> Groups.takesDevices(specOf(node))).toList();
  }

  public List<Server> witnesses() {
    return all(Server.Kind.WITNESS);
  }

  public List<Server> authorities() {
    return all(Server.Kind.AUTHORITY);
  }

  public List<HostAndPort> authorityAddresses() {
    return authorities().stream().map(Server::address).toList();
  }

  /** Empty if no host answers as the authority. */
  public Optional<Server> leadingAuthority() {
    return levels().map(it -> server(it.leader()));
  }

  Optional<LevelSupport> levels() {
    return admin().levels(authorityAddresses(), COMMAND_LIMIT);
  }

  /** Throws if the authority says that this release cannot serve at the cluster's feature level. */
  public void requireLevelFloor() {
    Optional<String> tooLow = levels().flatMap(it -> it.active().whyTooLow());
    if (tooLow.isPresent()) {
      throw new ClusterException(
          "Nothing was started, because %s. Or stop every server, and run 'chainmail up'."
              .formatted(tooLow.get()));
    }
  }

  /** Its first host. */
  public Server authorityServer() {
    return servers.getFirst();
  }

  public Server server(String name) {
    return servers.stream()
        .filter(server -> server.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new ClusterException(
                    "The cluster in %s has no '%s'. It has %s.".formatted(dir, name, servers)));
  }

  public Path authorityFolder() {
    return authorityServer().dataDir();
  }

  public Path operatorFolder() {
    return dir.resolve(OPERATOR);
  }

  public Identity operator() {
    return operator.get();
  }

  public TrustAnchor trustAnchor() {
    return operator().anchor();
  }

  /** For every server, and for nodes added later. */
  public synchronized void launchWith(Launch launch) {
    this.launch = launch;
    servers.forEach(server -> server.launchWith(launch));
  }

  /** Starts what is down, creates the shards the first time, and waits until all have leaders. */
  public void start() throws IOException {
    start(servers);
    init();
    awaitReady();
  }

  /**
   * Starts those of these servers that are down, and waits until they listen. A whole cluster that
   * was down rises to the lowest feature level that this release serves.
   */
  public void start(List<Server> some) {
    some.forEach(Server::requireFreePorts);
    boolean rises = risesWith(some);
    if (Collections.disjoint(some, authorities()) && LevelFloor.mayBeUnmet(some)) {
      requireLevelFloor();
    }
    some.forEach(Server::start);
    if (rises) {
      LevelFloor.rise(this, START_LIMIT);
    }
    some.forEach(server -> server.awaitListening(START_LIMIT));
  }

  /** Whether starting these servers would bring a cluster of an earlier release up to the floor. */
  public boolean risesWith(List<Server> some) {
    return some.containsAll(servers)
        && some.stream().noneMatch(Server::isUp)
        && LevelFloor.mayBeUnmet(authorities());
  }

  /** Creates the shards, once in the folder's life: empty disks later on must not start afresh. */
  public synchronized void init() throws IOException {
    Path marker = dir.resolve(INITIALIZED);
    if (Files.exists(marker)) {
      return;
    }
    await(ClusterCommand.newBuilder().setInit(layout.init()).build(), "be created", _ -> true);
    Files.writeString(marker, "");
  }

  /**
   * Waits until a running server can do its job, and otherwise gives its reason. Waiting is short
   * while a server that it may need is down.
   */
  public Optional<String> awaitServing(Server server) {
    boolean othersAreUp =
        Stream.concat(authorities().stream(), all(server.kind()).stream()).allMatch(Server::isUp);
    Duration limit = othersAreUp ? SERVE_LIMIT : STATUS_LIMIT;
    return Waiting.until(limit, () -> server.requireUp() && server.whyNotReady().isEmpty())
        ? Optional.empty()
        : server.whyNotReady();
  }

  /** Waits until every shard has a leader. */
  public ClusterStatus awaitReady() {
    return await(ClusterAdmin.STATUS, "elect a leader for every shard", ClusterStatus::getReady);
  }

  /** Waits until every node is up, every replica serves and none is being moved. */
  public ClusterStatus awaitSettled() {
    return await(ClusterAdmin.STATUS, "settle", ClusterStatus::getSettled);
  }

  public ClusterStatus status() {
    return admin().status(reachableNodes(), STATUS_LIMIT);
  }

  public ClusterStatus statusOf(Server node) {
    return admin().send(List.of(node.address()), ClusterAdmin.STATUS, STATUS_LIMIT);
  }

  public ClusterStatus command(ClusterCommand command) {
    return admin().send(reachableNodes(), command, COMMAND_LIMIT);
  }

  /** The authority must be running. The caller closes the connection. */
  public AuthorityClient connectToAuthority() throws IOException {
    if (authorities().stream().allMatch(it -> it.isLocal() && !it.isUp())) {
      throw new ClusterException(
          "The authority in %s is not running. Start it with 'chainmail up'.".formatted(dir));
    }
    return AuthorityClient.connect(operator(), authorityAddresses());
  }

  /** The text of an invitation for one device. */
  public String invite(String user) throws IOException {
    try (AuthorityClient authority = connectToAuthority()) {
      return authority.inviteOwner(new UserId(user), user, INVITATION_LIFETIME).toText();
    }
  }

  /** Makes a new device in a folder of its own. The authority must be running. */
  public void enroll(String user, Path home) throws IOException {
    DeviceFolder.enrol(home, invite(user));
  }

  /** Lays out one more node. It joins once it is started and named in {@code add_node}. */
  public synchronized Server addNode(String zone) throws IOException {
    Layout larger = layout.withNode(zone);
    Server node = new Server(dir, larger.places().getLast());
    node.launchWith(launch);
    try (AuthorityClient authority = connectToAuthority()) {
      layOut(node, authority::newIdentity);
    }
    layout = larger;
    layout.write(dir);
    servers.add(node);
    return node;
  }

  /** Lays out two more hosts for the authority. Every server takes them up at its next start. */
  public synchronized void growAuthority() throws IOException {
    layout = layout.withThreeAuthorities();
    servers.removeFirst();
    servers.addAll(
        0, Lists.transform(layout.all(Server.Kind.AUTHORITY), it -> new Server(dir, it)));
    authorities().forEach(host -> host.launchWith(launch));
    shareAuthorityKey();
    String ofTheAuthority = Files.readString(authorityServer().config());
    for (Server server : servers) {
      String config =
          server.kind() == Server.Kind.AUTHORITY
              ? ofTheAuthority
              : Files.readString(server.config());
      Files.writeString(
          server.config(), Configs.forThreeAuthorities(config, server.place(), layout));
    }
    layout.write(dir);
  }

  /** The data folder of the authority's host with the largest directory. */
  public Path fullestAuthorityFolder() {
    return Collections.max(
        Lists.transform(authorities(), Server::dataDir),
        Comparator.comparingLong(it -> it.resolve(DirectoryLog.FILE_NAME).toFile().length()));
  }

  /**
   * Gives each stopped host of the authority a folder's key and directory. Three then join afresh.
   */
  public void installAuthority(Path from) throws IOException {
    for (Server host : authorities()) {
      Path group = host.dataDir().resolve(HostGroup.FOLDER);
      if (Files.exists(group)) {
        MoreFiles.deleteRecursively(group, RecursiveDeleteOption.ALLOW_INSECURE);
      }
      for (String file : List.of(DirectoryLog.FILE_NAME, Authority.KEY_FILE)) {
        PrivateFiles.write(host.dataDir().resolve(file), Files.readAllBytes(from.resolve(file)));
      }
    }
  }

  private void shareAuthorityKey() throws IOException {
    for (Server host : Iterables.skip(authorities(), 1)) {
      PrivateFiles.createFolder(host.dataDir());
      PrivateFiles.write(
          host.dataDir().resolve(Authority.KEY_FILE),
          Files.readAllBytes(authorityFolder().resolve(Authority.KEY_FILE)));
    }
  }

  /** What {@code add_node} needs to know about a node. */
  public static NodeSpec specOf(Server node) {
    return node.place().spec();
  }

  /** Nodes on this machine that are running, and all nodes elsewhere. */
  public List<HostAndPort> reachableNodes() {
    return nodes().stream()
        .filter(node -> !node.isLocal() || node.isUp())
        .map(Server::address)
        .toList();
  }

  /** Kills every process at once, as a power cut would. */
  public void kill() {
    inParallel(Server::kill);
  }

  /** Stops every process. The folder stays. */
  public void stop() {
    inParallel(Server::stop);
  }

  /** Lets go of the cluster, and leaves its processes running. */
  public synchronized void detach() {
    if (admin != null) {
      admin.close();
      admin = null;
    }
  }

  @Override
  public void close() {
    stop();
    detach();
  }

  private ClusterStatus await(ClusterCommand command, String goal, Predicate<ClusterStatus> done) {
    List<Server> running = servers.stream().filter(Server::isUp).toList();
    AtomicReference<ClusterStatus> last = new AtomicReference<>();
    AtomicReference<String> problem = new AtomicReference<>("");
    boolean reached =
        Waiting.until(
            START_LIMIT,
            () -> {
              running.forEach(Server::requireUp);
              try {
                last.set(command.hasStatus() ? status() : command(command));
                problem.set("See 'chainmail cluster status', and the logs in " + dir + ".");
                return done.test(last.get());
              } catch (ClusterException e) {
                problem.set(e.getMessage());
                return false;
              }
            });
    if (!reached) {
      throw new ClusterException(
          "The cluster did not %s within %d s. %s"
              .formatted(goal, START_LIMIT.toSeconds(), problem.get()));
    }
    return Objects.requireNonNull(last.get());
  }

  private interface Certifier {
    Identity newIdentity(Role role, String name) throws IOException;
  }

  private void layOut(Server server, Certifier issuer) throws IOException {
    PrivateFiles.createFolder(server.dataDir());
    Files.writeString(server.config(), Configs.of(server.place(), layout));
    switch (server.kind()) {
      case AUTHORITY -> {}
      case WITNESS -> issuer.newIdentity(Role.WITNESS, server.name()).save(server.identityDir());
      case NODE -> issuer.newIdentity(Role.RELAY, server.name()).save(server.identityDir());
    }
  }

  private void inParallel(Consumer<Server> action) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      servers.stream()
          .map(server -> CompletableFuture.runAsync(() -> action.accept(server), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private List<Server> all(Server.Kind kind) {
    return servers.stream().filter(server -> server.kind() == kind).toList();
  }

  private synchronized ClusterAdmin admin() {
    if (admin == null) {
      admin = new ClusterAdmin(operator());
    }
    return admin;
  }

  private Identity loadOperator() {
    try {
      return Identity.load(operatorFolder());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
