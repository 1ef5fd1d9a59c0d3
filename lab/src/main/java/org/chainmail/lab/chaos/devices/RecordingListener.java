package org.chainmail.lab.chaos.devices;

import static org.chainmail.lab.chaos.devices.Texts.prefix;

import java.util.function.LongFunction;
import org.chainmail.client.Alarm;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.lab.checker.Observation;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;

/** Puts on record what a device tells its user, in a fault run or in the simulation. */
public abstract class RecordingListener implements DeviceListener {
  protected abstract String name();

  /** The event is given the time at which it counts. */
  protected abstract void record(LongFunction<Observation> event);

  @Override
  public void onMessage(Message message) {
    show(message, true);
  }

  @Override
  public void onUnlocked(Message message) {
    record(
        at ->
            new Observation.Unlocked(at, name(), prefix(message.conversation()), message.index()));
  }

  @Override
  public void onSettled(ConversationId conversation, SendId id, Outcome outcome) {
    Texts.nameOf(id).ifPresent(send -> onOutcome(send, outcome));
  }

  @Override
  public void onReceipt(Receipt receipt) {
    Head head = receipt.head();
    String where = prefix(receipt.conversation());
    String node = giverOf(receipt);
    record(
        at ->
            new Observation.Receipted(at, name(), where, head.index(), prefix(head.hash()), node));
  }

  protected String giverOf(Receipt receipt) {
    return receipt.node().subject().name();
  }

  protected Observation alarm(long at, ConversationId conversation, Alarm alarm) {
    String detail =
        alarm instanceof Alarm.Fork fork ? "Fork after " + fork.agreedAtMost() : alarm.toString();
    return new Observation.Alarm(at, name(), prefix(conversation), detail);
  }

  /** For a send that the device has finished with. */
  protected void onOutcome(String send, Outcome outcome) {
    record(
        at ->
            switch (outcome) {
              case Outcome.Saved(long index, Hash hash, Receipt receipt) ->
                  new Observation.Saved(
                      at, send, prefix(receipt.conversation()), index, prefix(hash));
              case Outcome.Refused(Refusal reason) ->
                  new Observation.Refused(at, send, reason.name());
              case Outcome.Pending _ -> new Observation.Abandoned(at, name(), send, false);
            });
  }

  protected void onRead(Summary summary) {
    Head head = summary.head();
    record(
        at ->
            new Observation.Read(
                at, name(), prefix(summary.id()), head.index(), prefix(head.hash())));
  }

  /** False if the message waits for its key. */
  protected boolean show(Message message, boolean live) {
    if (message.legibility() == Message.Legibility.AWAITING_KEY) {
      showLocked(message);
      return false;
    }
    if (message.content().filter(Content::isRemark).isPresent()) {
      String where = prefix(message.conversation());
      record(
          at ->
              new Observation.Remarked(at, name(), where, message.index(), prefix(message.hash())));
      return true;
    }
    if (message.crossedOnlyErased()) {
      String where = prefix(message.conversation());
      record(at -> new Observation.CrossedErased(at, name(), where, message.index()));
    }
    String text = textOf(message);
    record(
        at ->
            new Observation.Shown(
                at,
                name(),
                prefix(message.conversation()),
                message.index(),
                prefix(message.hash()),
                message.author().name(),
                Texts.sendOf(text),
                Texts.digest(text),
                message.crossed(),
                live));
    return true;
  }

  protected void showLocked(Message message) {
    String where = prefix(message.conversation());
    record(
        at -> new Observation.Locked(at, name(), where, message.index(), prefix(message.hash())));
  }

  protected static String textOf(Message message) {
    return message.content().map(Content::text).orElse(message.legibility().name());
  }
}
