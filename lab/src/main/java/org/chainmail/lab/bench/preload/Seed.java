package org.chainmail.lab.bench.preload;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.chainmail.client.store.Origin;
import org.chainmail.client.store.Standing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Link;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.jspecify.annotations.Nullable;

/**
 * A conversation as devices hold it at time 0. The witness learns who belongs from the entries that
 * are kept here, so a history that changes its members also keeps every link, to prove them with.
 *
 * @param unread the view of a device that starts offline
 * @param links otherwise from the head of that view on, since no base can be older
 * @param changes the entries that change the members
 */
record Seed(View unread, View upToDate, List<Link> links, List<StoredEntry> changes) {
  /** {@code readMessages} is how many of the history even an offline device has. */
  static Seed derive(Genesis genesis, int conversation, int readMessages, Signer node) {
    Follower follower = new Follower(genesis, readMessages, genesis.changes(conversation) > 0);
    genesis.derive(conversation, follower);
    return follower.seed(node);
  }

  private static final class Follower implements Consumer<Genesis.Step> {
    private final Genesis genesis;
    private final int readMessages;
    private final boolean keepsEveryLink;
    private final List<Link> links = new ArrayList<>(4);
    private final List<StoredEntry> roster = new ArrayList<>(0);
    private Genesis.@Nullable Step beforeLinks;
    private Genesis.@Nullable Step lastRead;
    private Genesis.@Nullable Step last;

    Follower(Genesis genesis, int readMessages, boolean keepsEveryLink) {
      this.genesis = genesis;
      this.readMessages = readMessages;
      this.keepsEveryLink = keepsEveryLink;
    }

    @Override
    public void accept(Genesis.Step step) {
      if (step.messages() <= readMessages) {
        lastRead = step;
        if (!keepsEveryLink) {
          beforeLinks = last;
          links.clear();
        }
      }
      links.add(step.link());
      Kind kind = step.entry().header().kind();
      if (kind == Kind.MEMBERS) {
        Head previous = step.previous();
        roster.add(
            new StoredEntry(
                previous.index() + 1, previous.hash(), step.link(), genesis.signed(step)));
      }
      last = step;
    }

    Seed seed(Signer node) {
      Origin origin = beforeLinks == null ? Origin.FOUNDING : Origin.after(beforeLinks.state());
      View upToDate = view(Objects.requireNonNull(last), origin, node);
      boolean allRead = last.messages() <= readMessages;
      View unread = allRead ? upToDate : view(Objects.requireNonNull(lastRead), origin, node);

      return new Seed(unread, upToDate, links, List.copyOf(roster));
    }

    private View view(Genesis.Step step, Origin origin, Signer node) {
      long head = step.state().head().index();
      ChainState chain = genesis.compact(step.state());
      return new View(
          chain,
          Receipt.sign(chain.statement(), node),
          head,
          step.keyring(),
          Standing.CLEAN,
          origin,
          RosterLog.at(chain, RosterLog.Proof.WHOLE));
    }
  }
}
