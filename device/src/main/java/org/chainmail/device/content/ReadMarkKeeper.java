package org.chainmail.device.content;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Mark;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.device.host.Callback;
import org.chainmail.protocol.UserId;

/**
 * The {@linkplain ReadMark read marks} of one conversation. The user's own is kept on the device,
 * and shared through the relay, which holds one for each member and never pushes it.
 */
public record ReadMarkKeeper(DeviceStore store, SealedMarks relay) {
  /** Where the app and the command line of release 0.1.0 kept theirs. */
  private static final List<String> EARLIER_NOTES = List.of("app/app/read/", "app/cli.read.");

  private static final String NOTE = "app/read/";

  public ReadMark own() {
    return stored(NOTE)
        .orElseGet(
            () ->
                EARLIER_NOTES.stream()
                    .flatMap(name -> stored(name).stream())
                    .reduce(ReadMark.NONE, ReadMark::plus));
  }

  /** True if that changed it. */
  public boolean add(ReadMark more) {
    ReadMark before = own();
    ReadMark after = before.plus(more);
    if (!after.equals(before)) {
      store.putNote(NOTE + relay.id(), after.encode());
    }
    return !after.equals(before);
  }

  /** Takes in what the user read on other devices, and gives whether that was news. */
  public void takeIn(Callback<Boolean> news) {
    fetchOwn(news.from(this::add));
  }

  /** As {@link #takeIn}, and then tells those devices and the other members. */
  public void share(Callback<Boolean> news) {
    shareWith(ReadMark.NONE, news);
  }

  /** The same with more, which this device keeps only once the relay has. */
  public void shareWith(ReadMark more, Callback<Boolean> news) {
    fetchOwn(
        news.after(
            shared -> {
              boolean added = add(shared);
              ReadMark own = own().plus(more).shortened();
              if (own.equals(shared)) {
                news.accept(added);
              } else {
                relay.put(own.encode(), news.after(_ -> onPut(own, add(more) || added, news)));
              }
            }));
  }

  /** A mark that was on its way beside an acknowledgement has just replaced that. */
  private void onPut(ReadMark put, boolean added, Callback<Boolean> news) {
    if (own().acknowledged() > put.acknowledged()) {
      share(news.from(more -> added || more));
    } else {
      news.accept(added);
    }
  }

  /** Every member's, as the relay has them. */
  public void fetchAll(Callback<Map<UserId, ReadMark>> all) {
    relay.getAll(
        all.from(
            marks ->
                marks.stream()
                    .collect(
                        ImmutableMap.toImmutableMap(
                            Mark::user, mark -> ReadMark.decode(mark.bytes())))));
  }

  private void fetchOwn(Callback<ReadMark> result) {
    relay.getOwn(
        result.from(own -> own.map(mark -> ReadMark.decode(mark.bytes())).orElse(ReadMark.NONE)));
  }

  private Optional<ReadMark> stored(String name) {
    return Optional.ofNullable(store.note(name + relay.id())).map(ReadMark::decode);
  }
}
