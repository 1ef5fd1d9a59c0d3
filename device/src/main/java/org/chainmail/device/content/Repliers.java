package org.chainmail.device.content;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.client.Message;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Version;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/**
 * Whoever has replied to a message may be acting on it. So its correction, and any answer to that
 * reply, counts as a mention of them. Messages may be added in any order.
 */
public final class Repliers {
  /** {@code first} is the hash of its first version. */
  private record Citing(long index, Hash hash, UserId author, Hash first, Optional<Hash> answers) {}

  private final NavigableMap<Long, Citing> byIndex = new TreeMap<>();
  private final Map<Hash, Citing> byHash = new HashMap<>(0);
  private final SetMultimap<Hash, Citing> repliesTo = LinkedHashMultimap.create();
  private final SetMultimap<Hash, Hash> versionsOf = LinkedHashMultimap.create();

  public void add(Message message) {
    Content content = message.content().orElse(null);
    if (content == null || content.cites().isEmpty() || content.isRemark()) {
      return;
    }
    Optional<Citation> first = content.version().flatMap(Version::first).or(content::corrects);
    Citing citing =
        new Citing(
            message.index(),
            message.hash(),
            message.author(),
            first.map(Citation::hash).orElse(message.hash()),
            content.answers().map(Citation::hash));
    byIndex.put(citing.index, citing);
    byHash.put(citing.hash, citing);
    citing.answers.ifPresent(cited -> repliesTo.put(cited, citing));
    versionsOf.put(citing.first, citing.hash);
  }

  void forget(long index) {
    Citing citing = byIndex.remove(index);
    if (citing != null) {
      byHash.remove(citing.hash);
      citing.answers.ifPresent(cited -> repliesTo.remove(cited, citing));
      versionsOf.remove(citing.first, citing.hash);
    }
  }

  /** Never its own author. */
  public Set<UserId> concernedBy(long index) {
    Citing message = byIndex.get(index);
    Set<UserId> users = new LinkedHashSet<>();
    if (message != null) {
      List<Citing> replies = new ArrayList<>(repliesTo.get(message.first));
      versionsOf.get(message.first).forEach(version -> replies.addAll(repliesTo.get(version)));
      message.answers.map(byHash::get).filter(it -> it.answers.isPresent()).ifPresent(replies::add);
      replies.stream().filter(it -> it.index < index).forEach(it -> users.add(it.author));
      users.remove(message.author);
    }
    return users;
  }

  List<Long> concerning(UserId user, Spans.Span span) {
    return byIndex.subMap(span.from(), true, span.through(), true).keySet().stream()
        .filter(index -> concernedBy(index).contains(user))
        .toList();
  }
}
