package org.chainmail.client.store;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;

/**
 * All that a device keeps of one conversation, besides its entries and its outbox.
 *
 * @param receipt for the chain's head, if the device has one
 * @param shown the last index that has been given to readers
 */
public record View(
    ChainState chain,
    @Nullable Receipt receipt,
    long shown,
    Keyring keyring,
    Standing standing,
    Origin origin,
    RosterLog roster) {

  /** What a successor is founded with if its founder cannot read the title that it takes over. */
  public static final String UNREAD_TITLE = "\0";

  public static View empty(ConversationId id) {
    return new View(
        ChainState.empty(id),
        null,
        -1,
        Keyring.EMPTY,
        Standing.CLEAN,
        Origin.FOUNDING,
        RosterLog.EMPTY);
  }

  public ConversationId id() {
    return chain.conversation();
  }

  public Head head() {
    return chain.head();
  }

  /** The newest that an admin gave it. Empty without its key: another may now have the old one. */
  public String title() {
    if (rename().filter(last -> !keyring.has(last.epoch())).isPresent()) {
      return "";
    }
    return rename()
        .flatMap(it -> Sealing.openTitle(keyring.keys(), it))
        .orElse(awaitsEarlierTitle() ? "" : keyring.title());
  }

  /** Whether its first title is that of the part before it, which the device has yet to read. */
  public boolean awaitsEarlierTitle() {
    return keyring.title().equals(UNREAD_TITLE);
  }

  public Optional<Control.Rename> rename() {
    return roster.lastRename().map(step -> (Control.Rename) step.control());
  }

  /** Whether it has no title and two members at most, besides a records keeper. */
  public boolean isChat() {
    return chosenMembers().size() <= 2 && keyring.title().isEmpty() && rename().isEmpty();
  }

  /** Whether the user is a member who came after the founding. */
  public boolean isNewcomer(UserId user) {
    return access().isMember(user) && !access().isFoundingMember(user);
  }

  /** Where the user was last added after the founding, even if they have since been removed. */
  public OptionalLong lateAdmissionOf(UserId user) {
    Access.Member member = access().members().get(user);
    if (member != null) {
      return member.admittedAt() == 0 ? OptionalLong.empty() : OptionalLong.of(member.admittedAt());
    }
    return roster().steps().reversed().stream()
        .filter(step -> step.admitted().contains(user))
        .mapToLong(RosterStep::index)
        .findFirst();
  }

  /** Without a records keeper who is there only as that. */
  public Set<UserId> chosenMembers() {
    return access().members().minusAll(access().charter().guest().stream().toList()).keySet();
  }

  public Access access() {
    return chain.access();
  }

  /** Whether more than a checkpoint stands behind it, so that the device may send and give keys. */
  public boolean isTrusted() {
    return roster.isVerified() && !standing.provisional();
  }

  /** See {@link RosterLog#awaitsDating}. */
  public boolean awaitsDating() {
    return roster.awaitsDating(chain);
  }

  /** Whether there is something to fetch or to wait for, even if the relay has nothing new. */
  public boolean isUnfinished() {
    return !standing.isForked()
        && (shown < head().index()
            || !keyring.unopened().isEmpty()
            || !keyring.roots().isTraced()
            || keyring.roots().owed()
            || standing.owed() != null
            || standing.provisional()
            || !roster.isVerified()
            || roster.isUnsettled());
  }

  public View withChain(ChainState chain, Receipt receipt) {
    return new View(chain, receipt, shown, keyring, standing, origin, roster);
  }

  public View withShown(long shown) {
    return new View(chain, receipt, shown, keyring, standing, origin, roster);
  }

  public View with(Keyring keyring) {
    return new View(chain, receipt, shown, keyring, standing, origin, roster);
  }

  public View with(Standing standing) {
    return new View(chain, receipt, shown, keyring, standing, origin, roster);
  }

  public View with(Origin origin) {
    return new View(chain, receipt, shown, keyring, standing, origin, roster);
  }

  public View with(RosterLog roster) {
    return new View(chain, receipt, shown, keyring, standing, origin, roster);
  }
}
