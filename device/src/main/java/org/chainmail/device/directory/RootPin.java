package org.chainmail.device.directory;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.AuthorityKeys;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RootKey;

/** The first {@link RootKey} that a device learned of. Nothing replaces it. */
public final class RootPin {
  private static final String NOTE = "root-key";

  private final Revocations revocations;
  private final DeviceStore store;
  private final AuthorityKeys keys;
  private int examined;
  private boolean keptApart;

  public RootPin(Revocations revocations, DeviceStore store, AuthorityKeys keys) {
    this.keys = keys;
    this.revocations = revocations;
    this.store = store;
  }

  public static Optional<RootKey> in(DeviceStore store) {
    return store.note(NOTE, in -> new RootKey(in.hash()));
  }

  /** Goes by the order in which items were learned, since a thief can reorder the list. */
  public void onLearned() {
    List<Revocation> news = revocations.since(examined);
    examined += news.size();
    RootKey.firstIn(news).filter(_ -> in(store).isEmpty()).ifPresent(this::pin);
    if (!keptApart && in(store).isPresent()) {
      store.keepApart(NOTE);
      keptApart = true;
    }
  }

  private void pin(RootKey root) {
    store.putNote(NOTE, new Encoder().hash(root.key()).toBytes());
    keys.pin(root);
  }
}
