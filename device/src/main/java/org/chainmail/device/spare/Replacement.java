package org.chainmail.device.spare;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.device.conversation.ActiveConversations;
import org.chainmail.device.conversation.Readiness;
import org.chainmail.device.host.Callback;
import org.chainmail.device.link.AuthorityAsker;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Countdown;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Revoke;

/**
 * Puts a new spare key in the place of the exposed ones. Revoking one deletes its wraps, which may
 * be the last, so that waits until the new key is shown to open all that it did.
 */
final class Replacement {
  private static final String NOTE = "spare-key-that-replaces";

  /**
   * @param waiting how many conversations the new key does not cover whole
   * @param exposed the spare keys that it is to replace. Empty if the authority did not answer.
   * @param covered those of them that open nothing that it does not
   */
  record Stock(int waiting, Optional<List<Hash>> exposed, List<Hash> covered) {
    SpareKeys.Added asAdded(Hash id, int replaced) {
      return new SpareKeys.Added(
          id, waiting, replaced, exposed.map(List::size).orElse(0) - replaced);
    }
  }

  private final UserId user;
  private final Steps steps;
  private final DeviceStore store;
  private final ActiveConversations conversations;
  private final Readiness readiness;
  private final AuthorityAsker authority;
  private final Task task;
  private final Backoff retries;

  Replacement(
      UserId user,
      Steps steps,
      DeviceStore store,
      ActiveConversations conversations,
      Readiness readiness,
      AuthorityAsker authority) {
    this.user = user;
    this.steps = steps;
    this.store = store;
    this.conversations = conversations;
    this.readiness = readiness;
    this.authority = authority;
    task = steps.task(() -> resume(() -> {}));
    retries = new Backoff(task, 2000, 3_600_000);
  }

  /** Its user must hold the new key by now, since this goes on after the process has ended. */
  void begin(Certificate spare, Consumer<SpareKeys.Added> then) {
    save(Optional.of(spare));
    retries.reset();
    attempt(spare, then);
  }

  /** Goes on with one that had to wait. It asks nobody while this device still lacks a key. */
  void resume(Runnable then) {
    Optional<Certificate> spare = successor();
    if (spare.isEmpty()) {
      then.run();
      return;
    }
    readiness.whenCaughtUp(
        () -> {
          if (views().stream().allMatch(view -> isWhole(view) || hasLeft(view))) {
            attempt(spare.get(), _ -> then.run());
          } else {
            tryLater();
            then.run();
          }
        });
  }

  private void attempt(Certificate spare, Consumer<SpareKeys.Added> then) {
    stock(
        spare,
        stock -> {
          List<Hash> revoked = new ArrayList<>();
          Countdown.forEach(
              stock.covered,
              (id, done) -> revoke(id, () -> revoked.add(id), done),
              () -> {
                if (stock.exposed.filter(revoked::containsAll).isEmpty()) {
                  tryLater();
                } else if (successor().equals(Optional.of(spare))) {
                  save(Optional.empty());
                }
                then.accept(stock.asAdded(spare.id(), revoked.size()));
              });
        });
  }

  /** Gives a spare key all that this device holds, and revokes nothing. */
  void stock(Certificate spare, Consumer<Stock> then) {
    readiness.whenCaughtUp(
        () -> {
          Predicate<Hash> isCovered = coverage();
          new InBatches(steps, (id, done) -> give(id, spare, done))
              .run(
                  views().stream().map(View::id).toList(),
                  waiting -> findExposed(spare, waiting.size(), isCovered, then));
        });
  }

  /**
   * What arrives after the keys have left is not among them. Nobody grants a former member more.
   */
  private void give(ConversationId id, Certificate spare, Consumer<Boolean> done) {
    View view = conversations.get(id).state.view();
    if (hasLeft(view) && view.keyring().keys().isEmpty()) {
      done.accept(true);
    } else {
      boolean isAll = isWhole(view) || hasLeft(view);
      conversations.review(id).grants().give(spare, stored -> done.accept(stored && isAll));
    }
  }

  private void findExposed(
      Certificate spare, int waiting, Predicate<Hash> isCovered, Consumer<Stock> then) {
    authority.ask(
        AuthorityRequest.newBuilder().setPerson(user.name()),
        Callback.of(
            reply -> {
              List<OwnDevice> own = OwnDevice.allIn(reply);
              boolean isSound =
                  own.stream().anyMatch(it -> it.id().equals(spare.id()) && !it.exposed());
              List<Hash> exposed =
                  own.stream().filter(it -> isSound && it.exposed()).map(OwnDevice::id).toList();
              then.accept(
                  new Stock(
                      waiting,
                      Optional.of(exposed),
                      exposed.stream().filter(id -> waiting == 0 && isCovered.test(id)).toList()));
            },
            _ -> then.accept(new Stock(waiting, Optional.empty(), List.of()))));
  }

  /**
   * The old keys that open no more than this device does now. One may hold a key that the device
   * lacks, or that of an epoch behind its checkpoint.
   */
  private Predicate<Hash> coverage() {
    return views().stream().allMatch(view -> view.origin().oldest() == 0 && isWhole(view))
        ? _ -> true
        : Recovery.taken(store)::contains;
  }

  private boolean hasLeft(View view) {
    return !view.chain().isEmpty() && !view.access().isMember(user);
  }

  private static boolean isWhole(View view) {
    return !view.chain().isEmpty() && view.keyring().lacksNone();
  }

  /** Those that the user is or was in, or may be for all that the device has verified. */
  private List<View> views() {
    return store.conversations().stream()
        .map(conversations::view)
        .filter(Objects::nonNull)
        .filter(view -> !view.chain().isEmpty() || view.keyring().keys().isEmpty())
        .toList();
  }

  private void revoke(Hash id, Runnable onRevoked, Runnable done) {
    authority.ask(
        AuthorityRequest.newBuilder()
            .setRevoke(
                Revoke.newBuilder().setSubject(user.name()).setCertificate(Protos.bytes(id))),
        Callback.of(
            _ -> {
              onRevoked.run();
              done.run();
            },
            _ -> done.run()));
  }

  private void tryLater() {
    retries.fail();
    var _ = retries.isReady();
  }

  private Optional<Certificate> successor() {
    return store.note(NOTE, in -> in.optional(Certificate::read)).orElse(Optional.empty());
  }

  private void save(Optional<Certificate> spare) {
    store.putNote(NOTE, new Encoder().optional(spare, Certificate::write).toBytes());
  }
}
