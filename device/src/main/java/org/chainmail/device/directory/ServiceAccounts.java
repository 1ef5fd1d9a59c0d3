package org.chainmail.device.directory;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Listing;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Directory;
import org.jspecify.annotations.Nullable;

/**
 * The hospital's service accounts, by the authority's signed listings. A look-up names the list
 * that the device holds, and the node sends its own only if that differs. A change is pushed.
 */
public final class ServiceAccounts {
  private static final String NOTE = "services";

  private record Held(long digest, Set<UserId> users) {
    static Held of(List<Listing> listings) {
      return new Held(
          Listing.digestOf(listings),
          ImmutableSet.copyOf(listings.stream().map(Listing::user).toList()));
    }

    static Held read(Decoder in) {
      return new Held(in.u64(), ImmutableSet.copyOf(in.list(UserId::read)));
    }

    byte[] encode() {
      return new Encoder().u64(digest).list(users, UserId::write).toBytes();
    }
  }

  private final Trust trust;
  private final Steps steps;
  private final DeviceStore store;
  private final Runnable onChanged;
  private @Nullable Held held;

  public ServiceAccounts(Trust trust, Steps steps, DeviceStore store, Runnable onChanged) {
    this.trust = trust;
    this.steps = steps;
    this.store = store;
    this.onChanged = onChanged;
  }

  /** As last heard. */
  public Set<UserId> all() {
    return held().users;
  }

  long digest() {
    return held().digest;
  }

  public void learn(Directory news) {
    if (!news.hasServices()) {
      return;
    }
    List<ByteString> listings = news.getServices().getListingsList();
    Held told =
        Held.of(
            steps
                .inBulk(listings.subList(0, Math.min(listings.size(), Limits.LISTED_SERVICES)))
                .map(this::authentic)
                .flatMap(Optional::stream)
                .toList());
    Held before = held();
    if (!told.equals(before)) {
      held = told;
      store.putNote(NOTE, told.encode());
      onChanged.run();
    }
  }

  private Optional<Listing> authentic(ByteString encoded) {
    return MalformedException.orEmpty(
        () ->
            Optional.of(Listing.decode(encoded.toByteArray()))
                .filter(it -> it.isService() && it.isAuthentic(trust)));
  }

  private Held held() {
    if (held == null) {
      held = store.note(NOTE, Held::read).orElseGet(() -> Held.of(List.of()));
    }
    return held;
  }
}
