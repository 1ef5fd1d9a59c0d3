package org.chainmail.device;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.client.Item;
import org.chainmail.client.Message;
import org.chainmail.client.SendId;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.CallState;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.Version;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.MessageSource;
import org.chainmail.device.content.Repliers;
import org.chainmail.device.sending.Called;
import org.chainmail.device.sending.Wakes;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Summons;
import org.chainmail.wire.authority.Wake;

/** Works out whom one of this device's saved messages wakes, and which calls it opens or ends. */
record Calling(Called called, MessageSource part, StoredEntry saved, SendId send, Content content) {
  private static final int MOST_EARLIER_VERSIONS = 16;
  private static final int ENTRIES_SEARCHED = 1000;

  /** Whether there can be anything to tell the authority. */
  boolean matters() {
    return content.urgent()
        || content.corrects().isPresent()
        || content.answers().isPresent()
        || content.isAcknowledgement()
        || !content.mentioned().isEmpty()
        || !content.cites().map(called::passedOn).orElse(List.of()).isEmpty();
  }

  /** Once the step has shown what it verified, since a correction can keep another's urgency. */
  void addTo(Wakes wakes) {
    Message correction = correction().orElse(null);
    List<Hash> cited = content.corrects().map(Citation::hash).stream().toList();
    if (correction != null) {
      addForVersions(correction, wakes);
    } else if (content.alert().isPresent() && called.duty().isEmpty()) {
      summonAnyone(wakes, new Place(part.summary().id(), saved.index()), saved.hash(), cited);
    } else if (content.urgent()) {
      wakes.add(called.users(), called.opened(saved.hash(), cited), List.of(send));
      summon(wakes, new Place(part.summary().id(), saved.index()), saved.hash(), cited);
    } else {
      addWithoutUrgency(wakes);
    }
  }

  private Optional<Message> correction() {
    return content
        .corrects()
        .flatMap(_ -> part.tryBetween(saved.index(), saved.index()))
        .flatMap(items -> Item.messagesIn(items).stream().findFirst());
  }

  private void addForVersions(Message correction, Wakes wakes) {
    Annotations annotations =
        new ConversationReading(called.author(), part)
            .annotationsSince(correction.index(), part.summary());
    // It may have landed after a version that was written later, which then keeps its urgency.
    Message standing =
        annotations
            .successorOf(correction)
            .filter(_ -> content.urgent())
            .orElseGet(() -> annotations.completed(correction));
    boolean stands = annotations.successorOf(standing).isEmpty();
    if (!content.urgent() && !(stands && standing.content().filter(Content::urgent).isPresent())) {
      addWithoutUrgency(wakes);
      if (annotations.hasUrgentVersion(content, called.author())) {
        wakes.disarm(send);
      }
      return;
    }
    List<Hash> earlier =
        annotations
            .earlierVersions(standing)
            .limit(MOST_EARLIER_VERSIONS)
            .map(Message::hash)
            .toList();
    if (annotations.alertOf(standing).isPresent()) {
      summonAnyone(wakes, Place.of(standing), standing.hash(), earlier);
    } else if (annotations.isOfAlert(standing)) {
      // A withdrawal calls only whoever took the alert, as its full statement will say.
      wakes.disarm(send);
      replace(wakes, Wake.newBuilder(), earlier);
    } else {
      wakes.add(called.users(), called.opened(standing.hash(), earlier), List.of(send));
      summon(wakes, Place.of(standing), standing.hash(), earlier);
    }
  }

  /** Nobody is woken by name, since only the authority knows who is on duty. */
  private void summonAnyone(Wakes wakes, Place place, Hash entry, List<Hash> replaced) {
    Summons.Builder summons = called.summons(place.part(), place.index(), entry, send).toBuilder();
    summons.setAlert(Summons.Alert.getDefaultInstance());
    wakes.disarm(send);
    replace(wakes, Wake.newBuilder().addSummonses(summons), replaced);
  }

  private void summon(Wakes wakes, Place place, Hash entry, List<Hash> replaced) {
    Summons summons = called.summons(place.part(), place.index(), entry, send);
    replace(wakes, Wake.newBuilder().addSummonses(summons), replaced);
  }

  private static void replace(Wakes wakes, Wake.Builder more, List<Hash> replaced) {
    replaced.forEach(version -> more.addAnswered(Protos.bytes(version)));
    addUnlessEmpty(wakes, more.build());
  }

  private static void addUnlessEmpty(Wakes wakes, Wake more) {
    if (more.getSerializedSize() > 0) {
      wakes.add(more);
    }
  }

  private void addWithoutUrgency(Wakes wakes) {
    List<Wake.Call> calls = new ArrayList<>();
    Wake.Builder more = Wake.newBuilder();
    if (content.isAcknowledgement()) {
      for (Hash name : answered(content.cites().orElseThrow())) {
        calls.addAll(called.ended(name));
        more.addAnswered(Protos.bytes(name));
      }
    }
    content.cites().ifPresent(cited -> calls.addAll(called.passedOn(cited)));
    content.corrects().ifPresent(cited -> calls.addAll(called.ended(cited.hash())));
    if (!calls.isEmpty()) {
      wakes.add(List.of(), calls, List.of());
    }
    Stream.concat(content.mentioned().stream(), repliersConcerned().stream())
        .distinct()
        .filter(user -> called.access().isMember(user) && !user.equals(called.author()))
        .forEach(user -> more.addMentioned(user.name()));
    addUnlessEmpty(wakes, more.build());
  }

  private Set<UserId> repliersConcerned() {
    Repliers repliers = new Repliers();
    content.answers().flatMap(part::find).ifPresent(repliers::add);
    long first =
        content
            .version()
            .flatMap(Version::first)
            .or(content::corrects)
            .map(Citation::index)
            .orElse(saved.index());
    long oldest = Math.max(part.summary().oldest(), saved.index() - ENTRIES_SEARCHED);
    // An index from before a restore says nothing of this part.
    long from = part.parts().size() > 1 ? oldest : Math.max(first, oldest);
    part.tryBetween(
            content.corrects().isPresent() ? Math.min(from, saved.index()) : saved.index(),
            saved.index())
        .ifPresent(items -> Item.messagesIn(items).forEach(repliers::add));
    return repliers.concernedBy(saved.index());
  }

  /** Readers count nobody's answer to their own call, unless it says that people were reached. */
  private List<Hash> answered(Citation cited) {
    Message call = part.find(cited).orElse(null);
    if (call == null) {
      return List.of(cited.hash());
    }
    return call.author().equals(called.author())
            && !content.extensions().contains(CallState.REACHED)
        ? List.of()
        : Wakes.namesOf(call);
  }
}
