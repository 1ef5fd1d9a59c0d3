package org.chainmail.protocol;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Shows a restored conversation that an admin has ordered its bodies erased, in a successor or in
 * entries that it has lost. The old shard and the old chain's readers both check it, with nothing
 * but the old chain's last state.
 *
 * @param foundings of each successor in turn, through the one that holds the order. None, if the
 *     order is in the part itself
 * @param appointments in order, the changes of members that made the order's author an admin, and
 *     the release's author the keeper. They show what no relay could vouch for
 * @param receipt covers the order, and so says that those rights still stood
 * @param release the keeper's lifting of a hold that stood at the restore, in any later part or, at
 *     level 3, among the lost entries
 * @param notice of the part's restore, if there is no founding to carry one, and it has been
 *     announced
 */
public record LateErasure(
    List<Entry> foundings,
    List<Placed> appointments,
    Receipt receipt,
    Placed order,
    Optional<Placed> release,
    Optional<RestoreNotice> notice) {
  /** An entry, and the Merkle path from it to the receipt's root, where that is needed. */
  public record Placed(Head previous, Entry entry, List<Hash> path) {
    public long index() {
      return previous.index() + 1;
    }

    private boolean isUnder(Receipt receipt, Trust trust) {
      return receipt.statement().includes(entry.headAfter(previous), path) && isSigned(trust);
    }

    private boolean isSigned(Trust trust) {
      return entry.isAuthentic(entry.headAfter(previous), trust);
    }

    private boolean isFrom(Set<UserId> users, Access old) {
      return users.contains(entry.sender().subject())
          && !old.revoked().contains(entry.header().device());
    }

    private Encoder write(Encoder out) {
      return entry
          .header()
          .conversation()
          .write(previous.write(out))
          .blob(entry.encode())
          .hashes(path);
    }

    private static Placed read(Decoder in) {
      return new Placed(
          Head.read(in), Entry.decode(ConversationId.read(in), in.blob()), in.hashes());
    }
  }

  /** What allowed an order, for whoever keeps it and has no chain to find that in. */
  public record Grounds(List<Placed> appointments, Optional<Placed> release) {
    public static final Grounds NONE = new Grounds(List.of(), Optional.empty());

    public byte[] encode() {
      return new Encoder()
          .list(appointments, Placed::write)
          .optional(release, Placed::write)
          .toBytes();
    }

    public static Grounds decode(byte[] bytes) {
      return Decoder.whole(
          bytes, "grounds", in -> new Grounds(in.list(Placed::read), in.optional(Placed::read)));
    }
  }

  public LateErasure {
    Control ordered = Control.of(order.entry);
    boolean sound =
        foundings.isEmpty()
            ? ordered instanceof Control.Erase
            : notice.isEmpty() && ordered instanceof Control.EraseEarlier;
    if (!sound) {
      throw new MalformedException("it is no order to erase a restored part");
    }
  }

  public LateErasure(
      List<Entry> foundings,
      List<Placed> appointments,
      Receipt receipt,
      Placed order,
      Optional<Placed> release) {
    this(foundings, appointments, receipt, order, release, Optional.empty());
  }

  /** Whether the order is one of the part's own entries. */
  public boolean isInItsPart() {
    return foundings.isEmpty();
  }

  /** If not, it counts only where the shard is known to be closed, and from level 2 on. */
  public boolean provesRestore() {
    return !isInItsPart() || notice.isPresent();
  }

  public ConversationId part() {
    return Control.of(order.entry) instanceof Control.EraseEarlier earlier
        ? earlier.part()
        : order.entry.header().conversation();
  }

  public long before() {
    return Control.of(order.entry) instanceof Control.EraseEarlier earlier
        ? earlier.before()
        : Math.min(((Control.Erase) Control.of(order.entry)).before(), order.index());
  }

  /** A clause that follows "because", or empty if the old chain must obey it. */
  public Optional<String> flaw(ChainState old, Trust trust) {
    return flaw(old, Optional.empty(), trust);
  }

  /** For a shard, which may know of a hold that came after the restore. */
  public Optional<String> flaw(ChainState old, Optional<LateHold> since, Trust trust) {
    if (!part().equals(old.conversation()) || !leadsToReceipt(trust)) {
      return Optional.of("it was not given in a successor of that conversation");
    }
    if (!receipt.isAuthentic(trust) || !comesAfter(old, order) || !order.isUnder(receipt, trust)) {
      return Optional.of("no receipt covers it");
    }
    ProvenAdmins admins = new ProvenAdmins(old.access());
    Set<UserId> keepers =
        new HashSet<>(old.access().charter().keeper().map(Charter.Keeper::user).stream().toList());
    for (Placed step : appointments) {
      if (comesAfter(old, step)
          && step.isSigned(trust)
          && Control.of(step.entry) instanceof Control.Members change) {
        if (change.warrant().orElse(null) instanceof RecordsPolicy policy
            && policy.serial() > old.access().charter().policy()) {
          policy.keeper().ifPresent(keepers::add);
        } else {
          admins.follow(change, step.isFrom(admins.users(), old.access()));
        }
      }
    }
    // Any member can found a successor with herself as its admin.
    if (!order.isFrom(admins.users(), old.access())) {
      return Optional.of(
          "it must come from an admin of that part, from one whom they appointed, or from their heir");
    }
    if (old.access().charter().held() && !isReleased(keepers, old, trust)) {
      return Optional.of(
          "a legal hold stood at the restore, and the keeper must lift it in the newest part");
    }
    // Where the hold itself lies, the chain's rules have judged the order.
    return since
        .filter(hold -> !hold.holder().equals(receipt.conversation()))
        .filter(hold -> !(isReleased(keepers, old, trust) && isReleasedAfter(hold)))
        .map(_ -> "a legal hold was placed since, and the keeper must lift it in the newest part");
  }

  private boolean isReleasedAfter(LateHold hold) {
    return release
        .filter(it -> hold.isBefore(it.entry.header().conversation(), it.index()))
        .isPresent();
  }

  private boolean leadsToReceipt(Trust trust) {
    return LateSeat.leadFrom(part(), foundings, trust).equals(Optional.of(receipt.conversation()))
        && notice.map(it -> it.shard() == part().shard() && it.isAuthentic(trust)).orElse(true);
  }

  private boolean comesAfter(ChainState old, Placed step) {
    ConversationId id = step.entry.header().conversation();
    return isInItsPart()
        ? wasLostBy(old, step)
        : foundings.stream().anyMatch(founding -> founding.header().conversation().equals(id));
  }

  private static boolean wasLostBy(ChainState old, Placed step) {
    return step.entry.header().conversation().equals(old.conversation())
        && step.index() > old.head().index();
  }

  private boolean isReleased(Set<UserId> keepers, ChainState old, Trust trust) {
    return release
        .filter(
            it ->
                (comesAfter(old, it) || wasLostBy(old, it))
                    && (it.entry.header().conversation().equals(receipt.conversation())
                        ? it.isUnder(receipt, trust)
                        : it.isSigned(trust))
                    && it.isFrom(keepers, old.access()))
        .filter(it -> Control.of(it.entry).equals(new Control.Hold(false)))
        .isPresent();
  }

  public byte[] encode() {
    Encoder out = new Encoder();
    out.list(foundings, LateSeat::write);
    order
        .write(receipt.write(out.list(appointments, Placed::write)))
        .optional(release, Placed::write);
    notice.ifPresent(it -> out.raw(it.encode()));
    return out.toBytes();
  }

  public static LateErasure decode(byte[] bytes) {
    return Decoder.whole(
        bytes,
        "late erasure",
        in ->
            new LateErasure(
                in.list(LateSeat::read),
                in.list(Placed::read),
                Receipt.read(in),
                Placed.read(in),
                in.optional(Placed::read),
                in.hasMore() ? Optional.of(RestoreNotice.read(in)) : Optional.empty()));
  }
}
