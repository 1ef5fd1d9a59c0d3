package org.chainmail.lab.client;

import static com.google.common.base.Verify.verify;
import static org.chainmail.lab.client.TimedHospital.forAll;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.protocol.UserId;

/**
 * Sends photos of 1 MB at a steady rate, beside whatever else a running cluster is doing. Its
 * arguments are the cluster's folder, the photos a second, and the seconds. Each is timed from when
 * it was due until its message is saved, and one in twenty is fetched back.
 */
final class PhotoBenchmark {
  private static final int PHOTO_BYTES = 1_000_000;
  private static final int FETCHED_ONE_IN = 20;

  private PhotoBenchmark() {}

  public static void main(String[] args) throws Exception {
    int rate = Integer.parseInt(args[1]);
    int count = rate * Integer.parseInt(args[2]);
    TimedHospital hospital = TimedHospital.running(args[0]);
    long run = ProcessHandle.current().pid();
    List<UserId> users =
        IntStream.range(0, rate).mapToObj(n -> new UserId("camera" + run + "-" + n)).toList();
    List<Conversation> albums =
        forAll(
            hospital.devices(users, PhotoBenchmark::storeWithoutChunks),
            device -> device.create("Photos", List.of()));
    byte[] photo = new byte[PHOTO_BYTES];
    new Random(1).nextBytes(photo);

    System.out.println("Press Enter to begin.");
    var _ = System.in.read();
    long startNanos = System.nanoTime();
    List<CompletableFuture<Long>> sends = new ArrayList<>();
    for (int n = 0; n < count; n++) {
      long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(n) / rate;
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      sends.add(
          send(albums.get(n % rate), photo, n % FETCHED_ONE_IN == 0)
              .thenApply(savedNanos -> TimeUnit.NANOSECONDS.toMillis(savedNanos - dueNanos)));
    }
    List<Long> millis = new ArrayList<>();
    Multiset<String> failures = HashMultiset.create();
    for (CompletableFuture<Long> send : sends) {
      try {
        millis.add(TimedHospital.get(send));
      } catch (CompletionException e) {
        failures.add(String.valueOf(e.getCause()));
      }
    }
    Collections.sort(millis);
    int saved = millis.size();
    System.out.printf(
        "%d of %d photos: median %d ms, p99 %d ms, last %d ms; failures: %s%n",
        saved,
        count,
        millis.get(saved / 2),
        millis.get(saved * 99 / 100),
        millis.getLast(),
        failures);
    System.exit(0);
  }

  /** A real device keeps what it sent on its own disk. Here that would be 13 GB of one heap. */
  private static DeviceStore storeWithoutChunks() {
    DeviceStore store = new MemoryStore();
    return Reflection.newProxy(
        DeviceStore.class,
        (_, method, args) ->
            method.getName().equals("putNote") && args[0].toString().startsWith("chunks/SENT/")
                ? null
                : method.invoke(store, args));
  }

  /** Gives the time at which it was saved. */
  private static CompletableFuture<Long> send(Conversation album, byte[] photo, boolean fetch) {
    return album
        .upload(new OutgoingFile("photo", "application/octet-stream", photo))
        .thenApplyAsync(
            file -> {
              Send send = Content.of("wound").with(file).sendTo(album, SendOptions.DEFAULT);
              verify(send.settled().join() instanceof Outcome.Saved, "a photo was not saved");
              long savedNanos = System.nanoTime();
              verify(!fetch || Arrays.equals(album.download(file).join(), photo), "it differs");
              return savedNanos;
            },
            Thread::startVirtualThread);
  }
}
