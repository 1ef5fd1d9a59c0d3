package org.chainmail.cli;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.authority.lists.StaffList;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.Summary;
import org.chainmail.client.people.Board;
import org.chainmail.client.people.NoticeCount;
import org.chainmail.client.text.Legible;
import org.chainmail.connectors.operations.BoardNotices;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.device.Boards;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "notice",
    description = "Notices to all staff or to a department.",
    subcommands = {
      NoticeCommands.Seat.class,
      NoticeCommands.Post.class,
      NoticeCommands.Count.class
    })
final class NoticeCommands {
  abstract static class OnBoard extends DeviceAction {
    @Parameters(index = "0", paramLabel = "AUDIENCE", description = "Such as \"All staff\".")
    String audience;
  }

  @Command(
      name = "seat",
      description = "Make an audience from a staff list, or bring it up to date.")
  static final class Seat extends OnBoard {
    @Parameters(index = "1", paramLabel = "FILE", description = "The staff list.")
    Path list;

    @Mixin SheetOptions sheet = new SheetOptions();

    @Option(
        names = "--department",
        paramLabel = "NAME",
        description = "Only those of the list who are in it.")
    @Nullable String department;

    @Option(
        names = "--senders",
        paramLabel = "USER",
        split = ",",
        description = "All who may post, besides you. Default: as before.")
    @Nullable List<UserId> senders;

    @Option(names = "--apply", description = "Do it. Without this, only say what would change.")
    boolean apply;

    @Override
    int run(Device device) throws Exception {
      Optional<Board> known = BoardNotices.boardNamed(this, device, audience);
      Board board =
          known.orElseGet(() -> Board.named(Legible.line(audience).strip(), SendId.random()));
      if (board.audience().isEmpty()) {
        throw misuse("An audience needs a name.");
      }
      List<Summary> channels = device.boards().channelsOf(board).get();
      Set<UserId> admins = new LinkedHashSet<>(senders != null ? senders : adminsOf(channels));
      admins.add(device.user());
      List<Set<UserId>> plan =
          BoardPlan.seat(
              Lists.transform(channels, Boards::readersOf),
              readers(device, admins),
              Board.READERS_PER_CHANNEL);
      int status = Exit.DONE;
      int last = channels.isEmpty() ? 0 : Board.channelIn(channels.getLast().title());
      for (int i : BoardPlan.order(channels.size(), plan.size())) {
        List<Control.Seat> seats =
            Sets.union(admins, plan.get(i)).stream()
                .map(it -> new Control.Seat(it, admins.contains(it)))
                .toList();
        Optional<Send> change =
            i < channels.size()
                ? reseat(device, channels.get(i), seats)
                : found(device, board.titleOf(last + 1 + i - channels.size()), seats);
        if (change.isPresent()) {
          status = Math.max(status, report(change.get(), change.get().await(patience)));
        }
        if (status != Exit.DONE) {
          tell("The audience is NOT UP TO DATE. Repeat this before anyone posts to it.");
          return status;
        }
      }
      tell(
          apply
              ? "These may post: " + Joiner.on(", ").join(admins) + "."
              : "Nothing was changed. Add --apply to do this.");
      return finishes(device.handOutKeys(), patience) ? status : Exit.PENDING;
    }

    private static List<UserId> adminsOf(List<Summary> channels) {
      return channels.stream()
          .limit(1)
          .flatMap(it -> it.members().keySet().stream().filter(it::isAdmin))
          .toList();
    }

    private Set<UserId> readers(Device device, Set<UserId> admins) throws Exception {
      List<UserId> listed =
          BoardPlan.inDepartment(
                  StaffList.read(list, sheet.format(), null, null).posts(), department)
              .stream()
              .filter(it -> !admins.contains(it))
              .toList();
      Set<UserId> readers = new LinkedHashSet<>(listed);
      for (List<UserId> some : Lists.partition(listed, Board.READERS_PER_CHANNEL)) {
        for (UserId stranger : await(device.colleagues().notOnStaff(some))) {
          readers.remove(stranger);
          tell(stranger + " is not on the staff, and is left out.");
        }
      }
      if (readers.isEmpty()) {
        throw new CommandFailure(
            "That gives no readers, so nothing was changed. Check the list and the department.");
      }
      return readers;
    }

    private Optional<Send> found(Device device, String title, List<Control.Seat> seats)
        throws Exception {
      tell("%s: new, with %d members.".formatted(title, seats.size()));
      return apply
          ? Optional.of(await(device.found(new NewConversation(title, seats, Optional.empty()))))
          : Optional.empty();
    }

    private Optional<Send> reseat(Device device, Summary channel, List<Control.Seat> seats) {
      Set<UserId> wanted = new HashSet<>(Lists.transform(seats, Control.Seat::user));
      List<UserId> removed =
          channel.members().keySet().stream()
              .filter(it -> !wanted.contains(it) && !channel.charter().isKeeper(it))
              .toList();
      List<Control.Seat> seated =
          seats.stream()
              .filter(
                  it ->
                      !channel.members().containsKey(it.user())
                          || channel.isAdmin(it.user()) != it.admin())
              .toList();
      if (removed.isEmpty() && seated.isEmpty()) {
        return Optional.empty();
      }
      tell(
          "%s: %d seated, %d removed."
              .formatted(Legible.line(channel.title()), seated.size(), removed.size()));
      return apply
          ? Optional.of(device.conversation(channel.id()).changeMembers(removed, seated))
          : Optional.empty();
    }
  }

  @Command(name = "post", description = "Post a notice, and print its id.")
  static final class Post extends OnBoard {
    @Parameters(index = "1", paramLabel = "TEXT", description = "Nobody can reply to it.")
    String text;

    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "32 hex digits. Posting again under the same id reaches nobody twice.")
    @Nullable String id;

    @Override
    int run(Device device) throws Exception {
      BoardNotices.Posted posted = BoardNotices.post(this, device, audience, id, text);
      print(posted.id(), posted.json());
      if (posted.saved() < posted.sends().size()) {
        tell(
            "It is saved in only %d of %d channels. %s"
                .formatted(
                    posted.saved(),
                    posted.sends().size(),
                    shared == null
                        ? "Repeat this with --id " + posted.id() + "."
                        : "A shared PC cannot finish it."));
        return Exit.PENDING;
      }
      return Exit.DONE;
    }
  }

  @Command(name = "count", description = "Count who has read and acknowledged a notice.")
  static final class Count extends OnBoard {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "ID",
        description = "Default: the newest.")
    @Nullable String id;

    @Override
    int run(Device device) throws Exception {
      NoticeCount count = BoardNotices.count(this, device, audience, id);
      print(
          "Acknowledged by %d of %d, and read by %d."
              .formatted(count.acknowledged(), count.readers(), count.read()),
          BoardNotices.json(count));
      if (count.unsent() > 0) {
        tell("It was NOT SENT to %d of them.".formatted(count.unsent()));
      }
      return Exit.DONE;
    }
  }
}
