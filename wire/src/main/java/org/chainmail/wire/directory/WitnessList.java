package org.chainmail.wire.directory;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.frames.Addresses;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.authority.Feed;
import org.chainmail.wire.authority.NamedWitness;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's stored copy of the authority's list of witnesses. One thread writes, and any reads.
 */
final class WitnessList {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessList.class);

  private final Path addresses;

  /** Apart, since release 0.4.0 refuses a file of addresses that holds more. */
  private final Path names;

  private volatile Optional<List<ListedWitness>> listed = Optional.empty();

  WitnessList(Path folder) {
    addresses = folder.resolve("witnesses");
    names = folder.resolve("witness-names");
  }

  /** Empty until the authority's list has been stored. */
  Optional<List<ListedWitness>> get() {
    return listed;
  }

  void keep(Feed feed) throws IOException {
    List<ListedWitness> named =
        feed.getNamedWitnessesList().stream().map(ListedWitness::of).toList();
    Optional<List<ListedWitness>> next = Optional.of(join(feed.getWitnessesList(), named));
    if (!next.equals(listed)) {
      write(names, named.stream().map(each -> each.toFrame().toByteString()).toList());
      write(addresses, feed.getWitnessesList().asByteStringList());
      listed = next;
    }
  }

  void load() {
    if (!Files.exists(addresses)) {
      return;
    }
    try {
      List<ListedWitness> named = new ArrayList<>();
      for (ByteString each : Files.exists(names) ? read(names) : List.<ByteString>of()) {
        named.add(ListedWitness.of(NamedWitness.parseFrom(each)));
      }
      listed = Optional.of(join(Lists.transform(read(addresses), ByteString::toStringUtf8), named));
    } catch (IOException | MalformedException e) {
      LOG.warn("Waiting for the authority, because {}", e.getMessage());
    }
  }

  private static List<ListedWitness> join(List<String> addresses, List<ListedWitness> named) {
    return named.isEmpty()
        ? ListedWitness.unnamed(Lists.transform(addresses, Addresses::parse))
        : List.copyOf(named);
  }

  static void write(Path file, List<ByteString> items) throws IOException {
    PrivateFiles.write(
        file,
        new Encoder().version().list(items, (item, out) -> out.blob(item.toByteArray())).toBytes());
  }

  static List<ByteString> read(Path file) throws IOException {
    return PrivateFiles.read(file, "list of servers", in -> in.list(_ -> Protos.bytes(in.blob())));
  }
}
