package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.chainmail.connectors.hl7.Names.hashOf;

import com.google.common.util.concurrent.Striped;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import org.chainmail.client.SendId;
import org.chainmail.connectors.hl7.Chat.Fate;
import org.chainmail.connectors.hl7.Ledger.Use;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;

/** Posts the reports of HL7 messages, each once, through any repeat or crash. Thread-safe. */
public final class ResultPoster {
  public interface Routes {
    Chat.Ward to(String ward) throws Rejection, InterruptedException;
  }

  private final Chat chat;
  private final ForgottenPosts forgotten;
  private final Routes routes;
  private final Charset usualEncoding;
  private final Striped<Lock> locks = Striped.lock(256);

  public ResultPoster(Chat chat, ForgottenPosts forgotten, Routes routes, Charset usualEncoding) {
    this.forgotten = forgotten;
    this.chat = chat;
    this.routes = routes;
    this.usualEncoding = usualEncoding;
  }

  /** Returns once all are saved. Gives false if they had been before. */
  public boolean post(Hl7Message message) throws Rejection, InterruptedException {
    List<Received> reports = message.reports(usualEncoding);
    Hash control = hashOf(message.sender(), message.controlId());
    Stream<Long> patients = reports.stream().flatMap(it -> it.order().patientKeys().stream());
    Iterable<Lock> held =
        locks.bulkGet(Stream.concat(patients, Stream.of(control)).distinct().toList());
    held.forEach(Lock::lock);
    try {
      return post(new Ledger(chat, message.sender()), control, reports);
    } finally {
      held.forEach(Lock::unlock);
    }
  }

  private boolean post(Ledger ledger, Hash control, List<Received> all)
      throws Rejection, InterruptedException {
    Hash results = hashOf(all.stream().map(Received::fingerprint).toArray());
    OldPostings old = new OldPostings(chat, control);
    Use use = ledger.useOf(control).orElse(new Use(results, false, false));
    if (!use.results().equals(results) && !(use.isOld() && (!use.accepted() || old.showAll(all)))) {
      throw Rejection.error("its control id was used for other results, so these are not posted");
    }
    if (use.accepted()) {
      return false;
    }
    if (all.stream().anyMatch(it -> it.text().getBytes(UTF_8).length > Limits.TEXT_BYTES)) {
      throw Rejection.error("a report has over %d KiB of text".formatted(Limits.TEXT_BYTES >> 10));
    }
    Hash message = hashOf(control, results);
    List<Delivery> deliveries = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      Received it = all.get(i);
      if (!use.isOld() || !old.show(i, it)) {
        Report report =
            new Report(Report.idOf(message, i), message, it.order(), Optional.of(it.label()));
        deliveries.add(new Delivery(ledger, forgotten, report, it));
      }
    }
    ledger.note(control, new Use(results, false, use.isOld()));
    run(deliveries);
    ledger.note(control, new Use(results, true, false));
    return true;
  }

  /** An error may never be mended, so it keeps back no other order. */
  private void run(List<Delivery> deliveries) throws Rejection, InterruptedException {
    List<Rejection> rejections = new ArrayList<>();
    for (Delivery delivery : deliveries) {
      try {
        delivery.run(routes);
      } catch (Rejection e) {
        if (!e.isError()) {
          throw e;
        }
        rejections.add(e);
      }
    }
    if (!rejections.isEmpty()) {
      throw rejections.getFirst();
    }
  }

  /** An id that has failed stays so. Of unknown fate, a result had better come twice than never. */
  static SendId idFor(Chat chat, Hash cause) throws Rejection, InterruptedException {
    for (int failures = 0; ; failures++) {
      SendId id = SendId.startOf(hashOf(cause, failures).bytes());
      Fate fate = chat.fateOf(id);
      if (fate != Fate.Unsaved.REFUSED && fate != Fate.Unsaved.UNKNOWN) {
        return id;
      }
    }
  }
}
