package org.chainmail.relay.gateway;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Suspension;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.peer.RevocationsWanted;
import org.chainmail.wire.directory.DirectoryState;
import org.chainmail.wire.directory.Suspensions;
import org.chainmail.wire.relay.Directory;
import org.chainmail.wire.relay.Lookup;

/**
 * The end of the authority's list of revocations, as other nodes have it while this one is cut off
 * from the authority. The authority's signature vouches for it. Thread-safe.
 */
final class OverheardRevocations {
  /** {@code items} follow the list that {@code after} describes. */
  private record Tail(
      RevocationHead after,
      List<ByteString> items,
      Set<Hash> revoked,
      Suspensions suspensions,
      RevocationHead head) {}

  private final DirectoryState own;
  private final Trust trust;

  private volatile Optional<Tail> tail = Optional.empty();

  OverheardRevocations(DirectoryState own, Trust trust) {
    this.own = own;
    this.trust = trust;
  }

  boolean isRevoked(Hash certificate) {
    return own.isRevoked(certificate)
        || ahead().filter(more -> more.revoked.contains(certificate)).isPresent();
  }

  boolean isSuspended(Certificate peer) {
    UserId user = peer.subject();
    Suspension overheard = ahead().map(more -> more.suspensions.of(user)).orElse(Suspension.NEVER);
    return peer.role() == Role.DEVICE && own.suspensionOf(user).orLater(overheard).isInForce();
  }

  Optional<RevocationHead> head() {
    return ahead().map(Tail::head).or(own::head);
  }

  /** What to ask the other nodes. */
  Optional<RevocationsWanted> wanted() {
    return own.head()
        .map(
            stored ->
                RevocationsWanted.newBuilder()
                    .setFrom(stored.size())
                    .setIfMoreThan(head().orElse(stored).size())
                    .build());
  }

  Optional<Directory> answer(RevocationsWanted wanted) {
    return head()
        .filter(known -> known.size() > wanted.getIfMoreThan())
        .map(_ -> lookup(Lookup.newBuilder().setRevocationsFrom(wanted.getFrom()).build()));
  }

  /** Gives whether it was news. For one thread. */
  boolean take(Directory answer) {
    RevocationHead head = RevocationHead.decode(answer.getRevocationHead().toByteArray());
    RevocationHead after = own.head().orElse(null);
    if (after == null
        || head.size() <= head().orElse(after).size()
        || head.issuedAtMillis() < after.issuedAtMillis()
        || !head.isAuthentic(trust)) {
      return false;
    }
    List<Revocation> items =
        answer.getRevocationsList().stream()
            .map(it -> Revocation.decode(it.toByteArray()))
            .toList();
    Hash list = after.list();
    for (Revocation item : items) {
      list = item.appendTo(list);
    }
    if (!list.equals(head.list())) {
      return false;
    }
    Set<Hash> certificates =
        items.stream().map(Revocation::certificate).collect(Collectors.toSet());

    tail =
        Optional.of(
            new Tail(
                after,
                answer.getRevocationsList(),
                certificates,
                Suspensions.in(items.stream()),
                head));
    return true;
  }

  /** As {@link DirectoryState#lookup}. A device that gets only part of the list asks for more. */
  Directory lookup(Lookup request) {
    Directory stored = own.lookup(request);
    Tail more = ahead().orElse(null);
    if (more == null) {
      return stored;
    }
    Directory.Builder reply =
        stored.toBuilder().setRevocationHead(Protos.bytes(more.head.encode()));
    long given = request.getRevocationsFrom() + stored.getRevocationsCount() - more.after.size();
    if (given >= 0) {
      more.items.stream().skip(given).forEach(reply::addRevocations);
    }
    return reply.build();
  }

  /** Whatever the authority has since said to this node itself comes first. */
  private Optional<Tail> ahead() {
    return tail.filter(
        more ->
            own.head()
                .filter(
                    now ->
                        now.list().equals(more.after.list())
                            && now.issuedAtMillis() <= more.head.issuedAtMillis())
                .isPresent());
  }
}
