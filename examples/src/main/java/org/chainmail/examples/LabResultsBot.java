package org.chainmail.examples;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.client.people.Audience;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;

/**
 * Posts lab results to a ward. Critical ones are urgent, so they ask for acknowledgement.
 *
 * <p>Each line of input is {@code accession|patient|result|flag}. The same lines can be fed again
 * after a crash: none is posted twice. A line that comes again later in the input is a new result.
 */
public final class LabResultsBot {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** What the reader puts in the place of bytes that do not decode. */
  private static final int UNDECODED = 0xfffd;

  private LabResultsBot() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    if (args.length != 2 && args.length != 3) {
      System.err.println("usage: LabResultsBot DEVICE_FOLDER CONVERSATION_ID [ENCODING] < results");
      System.exit(2);
    }
    Charset encoding = args.length == 3 ? Charset.forName(args[2], null) : StandardCharsets.UTF_8;
    if (encoding == null) {
      System.err.println("There is no encoding " + args[2] + ". Give one such as windows-1252.");
      System.exit(2);
    }
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in, encoding));
    boolean allSaved = true;
    Multiset<String> seen = HashMultiset.create();
    try (Device device = Device.open(Path.of(args[0]))) {
      Conversation ward = device.conversation(ConversationId.parse(args[1]));
      ward.catchUp().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        allSaved &= line.isBlank() || post(device, ward, line, seen.add(line, 1));
      }
      Audience audience =
          ward.summary()
              .thenCompose(device.colleagues()::audience)
              .orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS)
              .join();
      audience.cautions().forEach(System.err::println);
      allSaved &= !audience.nobodyElse();
    }
    System.exit(allSaved ? 0 : 1);
  }

  private static boolean post(Device device, Conversation ward, String line, int timesBefore)
      throws InterruptedException {
    List<String> fields = Splitter.on('|').trimResults().splitToList(line);
    if (fields.size() != 4 || line.indexOf(UNDECODED) >= 0) {
      System.out.println(
          fields.getFirst()
              + " skipped: expected accession|patient|result|flag, in UTF-8 or the ENCODING");
      return false;
    }
    String flag = fields.get(3);
    Content result =
        Content.of(
            fields.get(1)
                + ": "
                + fields.get(2)
                + (flag.matches("(?i)|normal|critical") ? "" : " (" + flag + ")"));
    Content content = flag.matches("(?i)HH|LL|AA|(crit|panic).*") ? result.asUrgent() : result;
    // An id is posted once, however often it is sent. A result is still wanted after an outage.
    String cause = ward.id() + line + (timesBefore == 0 ? "" : "|" + timesBefore);
    SendId id = SendId.startOf(Hash.digest(cause.getBytes(StandardCharsets.UTF_8)).bytes());
    SendOptions options = SendOptions.DEFAULT.asFeed().withExpiry(Duration.ofHours(12));

    Outcome outcome;
    try {
      // A result names its own patient, so it goes again if the conversation's has changed.
      do {
        try {
          outcome = content.sendTo(ward, options.withId(id)).await(PATIENCE);
        } catch (ChainmailException e) {
          // The id is this line's, though its post may have been erased, or worded otherwise.
          outcome = device.outcome(id).join().orElseThrow(() -> e);
        }
        id = id.next();
      } while (outcome.equals(new Outcome.Refused(Refusal.PATIENT_CHANGED)));
    } catch (ChainmailException | MalformedException e) {
      System.out.println(fields.getFirst() + " not posted: " + e.getMessage());
      return false;
    }
    String report =
        switch (outcome) {
          case Outcome.Saved saved -> "saved as #" + saved.index();
          case Outcome.Pending(boolean unknown) ->
              unknown
                  ? "unknown: look in the conversation, and post it anew if it is not there"
                  : "pending: it will go when the bot is next online";
          case Outcome.Refused(Refusal why) -> "refused, because " + why.explanation();
        };
    System.out.println(fields.getFirst() + " " + report);
    return outcome instanceof Outcome.Saved;
  }
}
