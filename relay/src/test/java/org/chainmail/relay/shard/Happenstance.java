package org.chainmail.relay.shard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.Staff;
import org.chainmail.relay.command.Operation;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.CommandWriter;
import org.chainmail.relay.store.Extension;
import org.chainmail.relay.store.JudgedRun;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.KeysWanted;

/** Draws a shard's commands, and knows from its own books what each user's heads then are. */
final class Happenstance {
  static final List<String> USERS = IntStream.range(0, 6).mapToObj(n -> "nurse" + n).toList();

  private final Staff staff;
  private final SplittableRandom random;
  private final ChainStore empty;
  private final List<ChainState> chains = new ArrayList<>();
  private final Map<String, Map<ConversationId, Long>> heads = new HashMap<>();
  private final Set<ConversationId> wished = new HashSet<>();

  /** Only the store's lack of certificates is used, so that each run carries its own. */
  Happenstance(Staff staff, SplittableRandom random, ChainStore empty) {
    this.staff = staff;
    this.random = random;
    this.empty = empty;
    USERS.forEach(user -> heads.put(user, new HashMap<>()));
  }

  Map<ConversationId, Long> headsOf(String user) {
    return Map.copyOf(heads.get(user));
  }

  boolean isAskedForKeys(String user) {
    return chains.stream()
        .anyMatch(
            it -> wished.contains(it.conversation()) && it.access().isMember(new UserId(user)));
  }

  /** Foundings and messages, and if asked also changes of members, imports and wishes. */
  byte[] nextCommand(boolean anything) {
    CommandWriter command = new CommandWriter();
    boolean packs = random.nextBoolean();
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      int draw = random.nextInt(anything ? 200 : 170);
      if (chains.isEmpty() || draw < 15) {
        found(command);
        continue;
      }
      int place = random.nextInt(chains.size());
      ChainState chain = chains.get(place);
      Entry message = staff.message(USERS.getFirst(), chain, "dose " + chain.head().index());
      if (draw < 170 && packs) {
        command.add(extend(place, message), empty);
      } else if (draw < 170) {
        command.add(appending(extend(place, message)));
      } else if (draw < 192) {
        changeMembers(place, command);
      } else if (draw < 199) {
        command.add(Operation.newBuilder().setQuietAppend(extend(place, message).frame()).build());
      } else {
        wished.add(chain.conversation());
        var wish = KeysWanted.newBuilder().setConversation(Protos.bytes(chain.conversation()));
        command.add(
            Operation.newBuilder().setDevice(Protos.bytes(Hash.ZERO)).setWish(wish).build());
      }
    }
    return command.finish().command().toByteArray();
  }

  private void found(CommandWriter command) {
    List<String> members =
        USERS.stream().filter(it -> it.equals(USERS.getFirst()) || random.nextBoolean()).toList();
    Entry founding = staff.founding(members);
    chains.add(ChainState.empty(founding.header().conversation()));
    command.add(appending(extend(chains.size() - 1, founding)));
  }

  private void changeMembers(int place, CommandWriter command) {
    String admin = USERS.getFirst();
    UserId user = new UserId(USERS.get(random.nextInt(1, USERS.size())));
    ChainState chain = chains.get(place);
    if (!chain.access().isMember(user)) {
      var seat = new Control.Members(List.of(), List.of(new Control.Seat(user, false)));
      command.add(appending(extend(place, staff.control(admin, chain, seat))));
      return;
    }
    command.add(appending(extend(place, staff.removal(admin, chain, user.name()))));
    command.add(appending(extend(place, staff.newEpoch(admin, chains.get(place)))));
  }

  private static Operation appending(JudgedRun run) {
    return Operation.newBuilder().setAppend(run.frame()).build();
  }

  private JudgedRun extend(int place, Entry unsigned) {
    ChainState before = chains.get(place);
    Append run = staff.run(before.head(), unsigned).build();
    List<Entry> entries = Protos.entries(before.conversation(), run.getEntriesList());
    var fits = (Extension.Fits) Extension.of(before, entries, _ -> Hash.ZERO);
    chains.set(place, fits.state());
    for (ChainState state : List.of(before, fits.state())) {
      for (UserId member : state.access().members().keySet()) {
        heads.get(member.name()).put(before.conversation(), fits.state().head().index());
      }
    }
    return new JudgedRun(run, entries, fits);
  }
}
