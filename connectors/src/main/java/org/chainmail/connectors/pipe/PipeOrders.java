package org.chainmail.connectors.pipe;

import static org.chainmail.connectors.pipe.PipeRequest.required;

import com.google.common.base.Joiner;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.Place;
import org.chainmail.client.content.Sight;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Given;
import org.chainmail.connectors.operations.Messages;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.FileSource;
import org.chainmail.device.queue.Request;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.TypedPaths;

/**
 * Puts a program's messages and changes in its device's queue, with what it knows as it gives each.
 * No call waits. What takes a {@link DeviceCore} runs on the device's thread.
 */
final class PipeOrders {
  private final Device device;
  private final Map<ConversationId, Piped> shown = new HashMap<>();
  private final LastTags tags = new LastTags();

  PipeOrders(Device device) {
    this.device = device;
  }

  Piped shown(DeviceCore core, ConversationId part) {
    return shown.computeIfAbsent(part, _ -> new Piped(device, core, part));
  }

  /** {@code saved} completes once the files that earlier requests write are there. */
  Send send(PipeRequest request, CompletableFuture<?> saved) {
    Address to = request.address(request.reply() == null && request.correct() == null);
    if (request.feed() && (request.seen() != null || request.strict())) {
      throw new CommandFailure(
          "A \"feed\" reads nothing, so it is not \"strict\" and has no \"seen\".");
    }
    SendOptions options = optionsOf(request);
    Optional<Path> file = Optional.ofNullable(request.file()).map(TypedPaths::parse);
    Optional<byte[]> bytes = request.fileBytes();
    Optional<String> fileName = Optional.ofNullable(request.fileName());
    FileSource source =
        bytes
            .map(it -> device.requests().fileOf(fileName.orElseThrow(), it))
            .or(() -> file.map(it -> device.requests().fileAt(it, saved)))
            .orElse(FileSource.NONE);
    Deed.Say say =
        Messages.say(
            request.words(),
            request.about(),
            request.urgent(),
            request.reply(),
            request.correct(),
            fileName.or(() -> file.map(Messages::nameOf)));
    return device
        .requests()
        .submit(
            options.id().orElseThrow(),
            core -> {
              Request given = new Request(to, say, request.feed() ? options.asFeed() : options);
              return asKnown(core, given, request, say.goesByTitle());
            },
            Optional.empty(),
            source);
  }

  private static SendOptions optionsOf(PipeRequest request) {
    SendOptions options = withId(request).withStrict(request.strict());
    try {
      return request.expiry() == null
          ? options
          : options.withExpiry(Duration.ofSeconds(request.expiry()));
    } catch (IllegalArgumentException _) {
      throw new CommandFailure("\"expiry\" is from 1 second to a year.");
    }
  }

  private static SendOptions withId(PipeRequest request) {
    return SendOptions.DEFAULT.withId(Messages.idOf(request.id()));
  }

  Send withdraw(PipeRequest request) {
    Deed deed = new Deed.Withdraw(required(request.index(), "index"));
    Request given = new Request(request.address(false), deed, withId(request));
    return submit(given.id(), core -> asKnown(core, given, request, false));
  }

  Send changeMembers(PipeRequest request) {
    Deed deed =
        new Deed.Members(
            PipeRequest.users(request.remove()),
            PipeRequest.users(request.add()),
            Optional.ofNullable(request.admin()));
    Request given =
        new Request(request.address(false), deed, withId(request))
            .requiring(request.id() == null ? List.of() : List.of(new Condition.NoRepeat()));
    return submit(given.id(), _ -> given);
  }

  Send tag(PipeRequest request) {
    Optional<Patient> wanted = request.about();
    Request given = new Request(request.address(false), new Deed.Tag(wanted), withId(request));
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    Send send =
        submit(
            given.id(),
            core -> {
              tags.onGiven(core, given.to(), wanted, given.id(), outcome);
              return given;
            });
    var _ =
        send.settled()
            .whenComplete(
                (it, failure) -> outcome.complete(failure == null ? it : Outcome.UNKNOWN));
    return send;
  }

  /** For a tag that is too broken to be queued. */
  void onFailedTag(Address to) {
    CompletableFuture<Outcome> failed = CompletableFuture.completedFuture(Outcome.UNKNOWN);
    device.thread().tell(core -> tags.onGiven(core, to, Optional.empty(), SendId.random(), failed));
  }

  private Send submit(SendId id, Function<DeviceCore, Request> request) {
    return device.requests().submit(id, request, Optional.empty(), FileSource.NONE);
  }

  private Request asKnown(DeviceCore core, Request given, PipeRequest said, boolean goesByTitle) {
    if (core.outcome(given.id()).isPresent()) {
      return given; // The first one's sight stands.
    }
    List<Condition> conditions = new ArrayList<>();
    if (goesByTitle) {
      tags.conditionFor(core, given.to()).ifPresent(conditions::add);
    }
    List<ConversationId> parts = core.requests().addresses().held(given.to());
    if (parts.isEmpty() && said.seen() != null && said.seen() != 0) {
      throw Piped.notGivenOut();
    }
    if (parts.isEmpty() || said.feed()) {
      return given.requiring(conditions);
    }
    ConversationId newest = core.conversation(parts.getLast()).history().parts().getLast();
    Sight sight = sight(core, parts, newest, said);
    if (goesByTitle && conditions.isEmpty()) {
      Optional<Place> seen =
          Optional.ofNullable(said.seen())
              .map(index -> new Place(reaching(core, parts, index).getFirst(), index));
      new Given(core).knownPatient(newest, seen).ifPresent(conditions::add);
    }
    return new Request(
        given.to(),
        given.deed(),
        sight.declareIn(given.options()),
        Optional.of(newest),
        conditions);
  }

  /**
   * An index counts in the part that was named, and says nothing of a later one. One that could
   * count in several says nothing at all, and holds up no call.
   */
  private Sight sight(
      DeviceCore core, List<ConversationId> parts, ConversationId newest, PipeRequest request) {
    Long seen = request.seen();
    Long index = seen == null ? request.reply() : seen;
    Piped piped = shown(core, newest);
    if (index == null) {
      return piped.sight();
    }
    List<ConversationId> holding = reaching(core, parts, index);
    if (holding.size() > 1) {
      if (request.strict() && seen != null) {
        throw new ChainmailException(
            "Numbers start again after a restore, so \"seen\" could count in any of these, the oldest first. Nothing was done. Name one as the \"conversation\".\n"
                + Joiner.on('\n').join(holding));
      }
      return piped.sight();
    }
    ConversationId named = holding.isEmpty() ? parts.getLast() : holding.getFirst();
    if (seen != null) {
      shown(core, named).onSeen(seen);
    } else {
      shown(core, named).onReply(index);
    }
    return seen != null && newest.equals(named) ? piped.sightThrough(seen) : piped.sight();
  }

  private List<ConversationId> reaching(DeviceCore core, List<ConversationId> parts, long index) {
    return parts.stream().filter(part -> shown(core, part).reaches(index)).toList();
  }
}
