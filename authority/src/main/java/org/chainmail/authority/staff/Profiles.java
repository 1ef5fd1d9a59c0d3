package org.chainmail.authority.staff;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.authority.Profile;

/** The people whom the identity system provides, or once did. Guarded by the ledger's lock. */
public final class Profiles {
  private final Map<String, Profile> live = new TreeMap<>();
  private final Map<String, Profile> deleted = new HashMap<>();
  private final SetMultimap<String, String> byKey = HashMultimap.create(16, 1);
  private final Set<String> held = new ConcurrentSkipListSet<>();
  private final Map<String, Long> unreviewed = new HashMap<>();

  /** Even if it has been deleted. */
  public Optional<Profile> of(String user) {
    return live(user).or(() -> Optional.ofNullable(deleted.get(user)));
  }

  public Optional<Profile> live(String user) {
    return Optional.ofNullable(live.get(user));
  }

  Collection<Profile> all() {
    return live.values();
  }

  List<Profile> withKey(String key) {
    return byKey.get(key).stream().sorted().flatMap(user -> live(user).stream()).toList();
  }

  List<Profile> held() {
    return held.stream().flatMap(user -> of(user).stream()).toList();
  }

  /** It needs no lock. */
  public int heldCount() {
    return held.size();
  }

  /** How many are shut out on the provider's word alone, since a time. */
  long unreviewedSince(long millis) {
    return unreviewed.values().stream().filter(at -> at > millis).count();
  }

  public void apply(DirectoryChange change) {
    if (change.getReviewed()) {
      unreviewed.clear();
    }
    if (!change.hasProfile()) {
      return;
    }
    Profile profile = change.getProfile();
    String user = profile.getUser();
    Profile before = of(user).orElse(Profile.getDefaultInstance());
    before.getKeysList().forEach(key -> byKey.remove(key, user));
    profile.getKeysList().forEach(key -> byKey.put(key, user));
    (profile.getDeleted() ? live : deleted).remove(user);
    (profile.getDeleted() ? deleted : live).put(user, profile);
    if (profile.getHeld()) {
      held.add(user);
    } else {
      held.remove(user);
    }
    if (profile.getDisabledMs() == 0) {
      unreviewed.remove(user);
    } else if (profile.getDisabledMs() != before.getDisabledMs()) {
      unreviewed.put(user, profile.getDisabledMs());
    }
  }
}
