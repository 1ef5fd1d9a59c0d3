package org.chainmail.protocol;

import java.util.List;
import java.util.Optional;

/**
 * The authority's word on who may hold an on-call role. As a warrant it drops those who have come
 * off it from a conversation with the role, or seats those who have joined it.
 *
 * @param role stands for the role in the roster of each conversation with it
 * @param people empty once the role has been ended
 * @param patienceSeconds how long an urgent message waits for the holder
 * @param serial larger in each later rota of the role
 */
public record Rota(
    UserId role,
    String name,
    List<UserId> people,
    int patienceSeconds,
    long serial,
    Optional<Lapse> lapse,
    byte[] signature)
    implements Warrant, Decree {
  public static final int MOST_PEOPLE = 200;

  /** Those to whom a handover, by its serial, no longer gives a place, though they are listed. */
  public record Lapse(long handover, List<UserId> users) {}

  public static Rota issue(
      UserId role,
      String name,
      List<UserId> people,
      int patienceSeconds,
      long serial,
      SigningKey authority) {
    return issue(role, name, people, patienceSeconds, serial, Optional.empty(), authority);
  }

  public static Rota issue(
      UserId role,
      String name,
      List<UserId> people,
      int patienceSeconds,
      long serial,
      Optional<Lapse> lapse,
      SigningKey authority) {
    Hash digest =
        new Rota(role, name, people, patienceSeconds, serial, lapse, new byte[0]).digest();
    return new Rota(
        role,
        name,
        List.copyOf(people),
        patienceSeconds,
        serial,
        lapse,
        authority.sign(Purpose.ROTA, digest));
  }

  public static Rota decode(byte[] bytes) {
    return Decoder.whole(bytes, "rota", Rota::read);
  }

  static Rota read(Decoder in) {
    UserId role = UserId.read(in);
    String name = in.name();
    List<UserId> people = in.list(UserId::read);
    boolean hasLapse = in.bool();
    return new Rota(
        role,
        name,
        people,
        (in.u8() << 16) | in.u16(),
        in.u64(),
        hasLapse ? Optional.of(new Lapse(in.u64(), in.list(UserId::read))) : Optional.empty(),
        in.raw(Ed25519.SIGNATURE_BYTES));
  }

  /** The plain members of a conversation with this role whom it does not list. */
  public List<UserId> unlistedIn(Access access) {
    return access.members().keySet().stream()
        .filter(
            user ->
                !user.isRole()
                    && !access.isAdmin(user)
                    && !access.charter().isKeeper(user)
                    && !people.contains(user))
        .toList();
  }

  public Control.Members change(Access access) {
    return new Control.Members(unlistedIn(access), List.of()).under(this);
  }

  /** The chain's rules cannot tell that a rota has been replaced. Devices can, and give no key. */
  public Control.Members seating(Access access) {
    List<Control.Seat> seats =
        people.stream()
            .filter(user -> !access.isMember(user))
            .map(user -> new Control.Seat(user, false))
            .toList();
    return new Control.Members(List.of(), seats).under(this);
  }

  @Override
  public boolean allows(Control.Members change, Access access) {
    return access.role().equals(Optional.of(role))
        && (change.removed().isEmpty()
            ? !change.added().isEmpty() && change.isLike(seating(access))
            : change.isLike(change(access)));
  }

  @Override
  public Encoder write(Encoder out) {
    return out.u8(4).raw(encode());
  }

  public byte[] encode() {
    return claims().raw(signature).toBytes();
  }

  @Override
  public boolean isAuthentic(Trust trust) {
    return trust.wasIssued(id(), () -> trust.authoritySigned(Purpose.ROTA, digest(), signature));
  }

  /** The authority revokes this when it replaces the rota, so that no relay can pass it off. */
  @Override
  public Hash id() {
    return Purpose.ROTA.hash(encode());
  }

  @Override
  public UserId subject() {
    return role;
  }

  private Hash digest() {
    return Purpose.ROTA.hash(claims().toBytes());
  }

  private Encoder claims() {
    Encoder out = new Encoder().name(role.name()).name(name).list(people, UserId::write);
    out.bool(lapse.isPresent())
        .u8(patienceSeconds >>> 16)
        .u16(patienceSeconds & 0xffff)
        .u64(serial);
    lapse.ifPresent(it -> out.u64(it.handover).list(it.users, UserId::write));
    return out;
  }
}
