package org.chainmail.cli;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.authority.lists.StaffList;
import org.chainmail.authority.lists.StaffPlan;
import org.chainmail.authority.lists.StaffPlan.Change;
import org.chainmail.authority.staff.Logins;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.Order;
import org.chainmail.wire.authority.PersonRecord;
import org.chainmail.wire.authority.SiteSettings;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.JudgedOrders;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sync",
    description = "Show what a whole staff list would change, or with --apply change it.")
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class SyncCommand extends AuthorityAction {
  @Parameters(paramLabel = "FILE", description = "Everyone on the staff. The rest are leavers.")
  Path staff;

  @Option(names = "--apply", description = "Make the changes, but for any row that is in doubt.")
  boolean apply;

  @Option(
      names = "--keep",
      paramLabel = "USER",
      split = ",",
      description = "Not leavers this time, although the list lacks them. See also 'service'.")
  Set<UserId> kept = new HashSet<>();

  @Option(
      names = "--leavers",
      paramLabel = "N",
      description =
          "Confirms that exactly this many leave. Needed if that is over 5%% of the staff.")
  @Nullable Long leavers;

  @Option(
      names = "--new-logins",
      description = "Take a known staff number under another login for a leaver and a joiner.")
  boolean newLogins;

  @Mixin InvitationOptions options;

  @Override
  int run(AuthorityClient authority) throws IOException {
    StaffList list = options.read(staff, true, this::tell);
    List<PersonRecord> directory = authority.people();
    SiteSettings site = authority.site();
    StaffPlan.Terms terms =
        new StaffPlan.Terms(
            kept,
            options.possibleNamesakes(list, directory),
            options.confirmed(Order.newBuilder()),
            options.samePerson,
            newLogins,
            !options.withoutNumbers,
            // An invitation would let in someone whom the provider has since disabled.
            site.getProvider() ? Optional.empty() : Optional.of(options.lifetime()),
            authority.levels(false).active());
    StaffPlan plan = StaffPlan.of(directory, list, terms);
    tellWhoStaysThoughGone(directory, list);
    InvitationOptions.tellOfUninvited(plan.uninvited(), this::tell);
    if (!plan.unnumbered().isEmpty()) {
      tell(
          "Not numbered, since their logins are known, and nothing shows that these staff numbers are not namesakes': %s. Make sure of each, and then sync once with --same-person."
              .formatted(Joiner.on(", ").join(plan.unnumbered())));
    }
    if (!apply) {
      show(plan);
      if (!plan.steps().isEmpty()) {
        tell("Nothing was changed. Add --apply to make these changes.");
      }
      return conclude(plan);
    }
    JudgedOrders draft = authority.draft(plan.orders());
    StaffPlan approved = plan.after(draft.rulings());
    show(approved);
    if (approved.steps().isEmpty()) {
      confirmEarlierRun(authority);
    } else {
      requireConfirmed(approved);
      boolean isWhole = approved.steps().size() == plan.steps().size();
      carryOut(approved, isWhole ? draft : authority.draft(approved.orders()), site);
    }
    return conclude(approved);
  }

  private void show(StaffPlan plan) {
    plan.steps().forEach(step -> out().println(json ? json(step) : line(step)));
    if (!plan.steps().isEmpty()) {
      tell(totals(plan));
    } else if (plan.uninvited().isEmpty() && plan.unnumbered().isEmpty() && plan.held().isEmpty()) {
      tell("The directory already matches the list.");
    } else {
      tell("Otherwise the directory already matches the list.");
    }
  }

  private void carryOut(StaffPlan plan, JudgedOrders draft, SiteSettings site) throws IOException {
    if (options.file == null && plan.orders().stream().anyMatch(Order::hasInvitationMs)) {
      throw new CommandFailure("Nothing was changed. Say where the invitations go, with --out.");
    }
    int invited = options.apply(draft, site.getPage()).size();
    if (site.getProvider() && plan.count(Change.JOINS) + plan.count(Change.RETURNS) > 0) {
      tell("Nobody needs an invitation, since staff sign in with the hospital's provider.");
    }
    tell(
        invited == 0 ? "Done." : "Done. %s holds %d invitations.".formatted(options.file, invited));
  }

  /** A nightly job must notice what is held, although the rest was carried out. */
  private int conclude(StaffPlan plan) {
    if (plan.held().isEmpty()) {
      return Exit.DONE;
    }
    tell("Held, and left as they are: %d".formatted(plan.held().size()));
    plan.held().forEach(it -> tell("  " + it));
    return Exit.ERROR;
  }

  private void tellWhoStaysThoughGone(List<PersonRecord> directory, StaffList list) {
    List<String> staying =
        directory.stream()
            .filter(it -> !it.getLeft() && (it.getService() || it.getKeeper()))
            .map(PersonRecord::getUser)
            .filter(login -> list.gone().contains(new UserId(login)))
            .toList();
    if (!staying.isEmpty()) {
      tell(
          "Services and the records keeper keep their access until 'authority revoke', although marked as gone: "
              + String.join(", ", staying));
    }
  }

  /** It may have lost its answer, or have been told that its change was not yet safe. */
  private void confirmEarlierRun(AuthorityClient authority) throws IOException {
    JudgedOrders nothing = authority.draft(List.of());
    if (options.file != null && InvitationFile.isUnconfirmed(options.file)) {
      int invited = options.apply(nothing, authority.site().getPage()).size();
      tell("%s holds %d invitations.".formatted(options.file, invited));
    } else {
      nothing.apply();
    }
  }

  private void requireConfirmed(StaffPlan plan) {
    long leaving = plan.count(Change.LEAVES);
    if (leavers == null ? plan.isMassDeparture() : leavers != leaving) {
      throw new CommandFailure(
          "Nothing was changed. %d of %d people would be revoked, which cannot be undone. If the list is whole, add --leavers %d."
              .formatted(leaving, plan.staffBefore(), leaving));
    }
  }

  private static String totals(StaffPlan plan) {
    return Stream.of(Change.values())
        .map(change -> word(change) + ": " + plan.count(change))
        .collect(Collectors.joining(", "));
  }

  private static String line(StaffPlan.Step step) {
    String before =
        described(step.before().getName(), step.before().getTitle(), step.before().getDepartment());
    String title = step.order().hasTitle() ? step.order().getTitle() : step.before().getTitle();
    String after = described(name(step), title, department(step));
    return "%-8s %s  %s%s%s"
        .formatted(
            step.changes().stream().map(SyncCommand::word).collect(Collectors.joining(", ")),
            step.order().getUser(),
            before.isEmpty() || before.equals(after) ? after : before + " -> " + after,
            step.changes().contains(Change.RENUMBERED)
                ? ", staff number %s -> %s"
                    .formatted(step.before().getStaffNumber(), step.order().getStaffNumber())
                : "",
            step.changes().contains(Change.NEW_LOGIN)
                ? ", login %s -> %s".formatted(Logins.of(step.before()), step.order().getLogin())
                : "");
  }

  private static JsonObject json(StaffPlan.Step step) {
    return new JsonObject()
        .put("user", step.order().getUser())
        .put("changes", step.changes().stream().map(Wording::name).toList())
        .put(
            "login",
            step.order().hasLogin()
                ? step.order().getLogin()
                : step.row().map(StaffList.Person::login).orElse(Logins.of(step.before())))
        .put("name", name(step))
        .put("department", department(step))
        .put("name_before", step.before().getName())
        .put("department_before", step.before().getDepartment());
  }

  private static String name(StaffPlan.Step step) {
    return step.changes().contains(Change.JOINS) || step.changes().contains(Change.RENAMED)
        ? step.order().getName()
        : step.before().getName();
  }

  private static String department(StaffPlan.Step step) {
    return step.order().hasDepartment()
        ? step.order().getDepartment()
        : step.before().getDepartment();
  }

  private static String described(String name, String title, String department) {
    String post =
        Stream.of(title, department).filter(it -> !it.isEmpty()).collect(Collectors.joining(", "));
    return post.isEmpty() ? name : name + " (" + post + ")";
  }

  private static String word(Change change) {
    return Wording.name(change).replace('_', ' ');
  }
}
