package org.chainmail.protocol;

import java.util.List;
import java.util.stream.Collectors;

/**
 * Why a change of members needs no admin. Any member may post it, and it allows only the change
 * that it {@linkplain #allows calls for}.
 */
public sealed interface Warrant
    permits Warrant.Departures,
        Warrant.Vacancy,
        Warrant.LostRemoval,
        Warrant.Exemption,
        Confirmation,
        Split,
        RecordsPolicy,
        Rota {
  /** The lists of the change are all that it judges. */
  boolean allows(Control.Members change, Access access);

  boolean isAuthentic(Trust trust);

  /** Starts with the warrant's code. */
  Encoder write(Encoder out);

  static Warrant read(Decoder in) {
    return read(in.u8(), in);
  }

  static Warrant read(int code, Decoder in) {
    return switch (code) {
      case 0 -> new Departures(Revocation.readSome(in));
      case 1 -> new Vacancy();
      case 2 -> RecordsPolicy.read(in);
      case 3 -> LostRemoval.read(in);
      case 4 -> Rota.read(in);
      case 5 -> Vacancy.readWithServices(in);
      case 6 -> new Exemption(RecordsPolicy.read(in));
      case 8 -> Confirmation.read(in);
      case 9 -> Split.read(in);
      default -> throw in.malformed("has a warrant of an unknown kind");
    };
  }

  /**
   * Takes the records keeper out of a chat, under a policy that covers none. A title is hidden from
   * the rules, so the same policy may still seat its keeper afterwards, and then for good.
   */
  record Exemption(RecordsPolicy policy) implements Warrant {
    public Control.Members change(Access access) {
      return new Control.Members(access.charter().guest().stream().toList(), List.of()).under(this);
    }

    @Override
    public boolean allows(Control.Members change, Access access) {
      Charter charter = access.charter();
      return policy.serial() > charter.policy()
          && !policy.coversChats()
          && charter.keeper().isPresent()
          && !charter.held()
          && access.members().size() - change.removed().size() <= 2
          && change.isLike(change(access));
    }

    @Override
    public boolean isAuthentic(Trust trust) {
      return policy.isAuthentic(trust);
    }

    @Override
    public Encoder write(Encoder out) {
      return out.u8(6).raw(policy.encode());
    }
  }

  /** Drops members who have left the hospital. Each departure counts once in a conversation. */
  record Departures(List<Revocation> departures) implements Warrant {
    public Control.Members change() {
      List<UserId> leavers = departures.stream().map(Revocation::subject).distinct().toList();
      return new Control.Members(leavers, List.of()).under(this);
    }

    @Override
    public boolean allows(Control.Members change, Access access) {
      return change.isLike(change()) && departures.stream().allMatch(access::awaitsDeparture);
    }

    @Override
    public boolean isAuthentic(Trust trust) {
      return departures.stream().allMatch(each -> each.isAuthentic(trust));
    }

    @Override
    public Encoder write(Encoder out) {
      return Revocation.writeAll(departures, out.u8(0));
    }
  }

  /**
   * Makes an admin of one of the {@linkplain Access#heirs heirs}.
   *
   * @param services the authority's word for each service account that is passed over
   */
  record Vacancy(List<Listing> services) implements Warrant {
    public Vacancy {
      MalformedException.requireAtMost(
          services.size(), Limits.CARRIED_REVOCATIONS, "the number of services passed over");
    }

    public Vacancy() {
      this(List.of());
    }

    public List<UserId> heirsIn(Access access) {
      return access.heirs(services.stream().map(Listing::user).collect(Collectors.toSet()));
    }

    public Control.Members change(UserId heir) {
      return new Control.Members(List.of(), List.of(new Control.Seat(heir, true))).under(this);
    }

    @Override
    public boolean allows(Control.Members change, Access access) {
      return services.stream().allMatch(Listing::isService)
          && heirsIn(access).stream().anyMatch(heir -> change.isLike(change(heir)));
    }

    @Override
    public boolean isAuthentic(Trust trust) {
      return services.stream().allMatch(each -> each.isAuthentic(trust));
    }

    @Override
    public Encoder write(Encoder out) {
      return services.isEmpty()
          ? out.u8(1)
          : out.u8(5).list(services, (each, o) -> o.raw(each.encode()));
    }

    private static Vacancy readWithServices(Decoder in) {
      List<Listing> services = in.list(Listing::read);
      if (services.isEmpty()) {
        throw in.malformed("ends in an empty list");
      }
      return new Vacancy(services);
    }
  }

  /**
   * Repeats a removal that the founder of a restored conversation's successor had not seen.
   *
   * @param head where the removal stands on the predecessor's chain is just after this
   */
  record LostRemoval(Head head, Entry removal) implements Warrant {
    /** Whoever was added after the founding was added on purpose, and stays. */
    public Control.Members change(Access access) {
      List<UserId> left = removed().stream().distinct().filter(access::isFoundingMember).toList();
      return new Control.Members(left, List.of()).under(this);
    }

    public List<UserId> removed() {
      return original().removed();
    }

    /**
     * The entry whose decision it repeats, which is an earlier one if the removal was a catch-up.
     */
    public Control.CatchUp follows() {
      return original()
          .catchUp()
          .orElse(new Control.CatchUp(removal.header().conversation(), head.index() + 1));
    }

    private Control.Members original() {
      return Control.Members.decodePlain(removal.body());
    }

    @Override
    public boolean allows(Control.Members change, Access access) {
      UserId signer = removal.sender().subject();
      return !change.removed().isEmpty()
          && change.isLike(change(access))
          && access.charter().restored().filter(this::cameAfter).isPresent()
          && !access.revoked().contains(removal.header().device())
          && (access.isAdmin(signer) || original().isLeavingOf(signer));
    }

    private boolean cameAfter(Charter.Restored founded) {
      return founded.predecessor().equals(removal.header().conversation())
          && head.index() >= founded.lastAgreed();
    }

    @Override
    public boolean isAuthentic(Trust trust) {
      return removal.isAuthentic(removal.headAfter(head), trust);
    }

    @Override
    public Encoder write(Encoder out) {
      return head.write(removal.header().conversation().write(out.u8(3))).blob(removal.encode());
    }

    private static LostRemoval read(Decoder in) {
      ConversationId conversation = ConversationId.read(in);
      LostRemoval lost = new LostRemoval(Head.read(in), Entry.decode(conversation, in.blob()));
      if (lost.removal.header().kind() != Kind.MEMBERS || lost.removed().isEmpty()) {
        throw in.malformed("repeats what is no removal");
      }
      return lost;
    }
  }
}
