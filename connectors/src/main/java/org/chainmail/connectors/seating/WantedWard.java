package org.chainmail.connectors.seating;

import java.util.Set;
import org.chainmail.protocol.UserId;

/**
 * Who is to be in one ward.
 *
 * @param group the id of the identity system's group, which outlasts its name. Empty from a list
 * @param members with the admins
 * @param mayStay whom the source may only have left out by a slip
 */
public record WantedWard(
    String group,
    String title,
    Set<UserId> members,
    Set<UserId> admins,
    Set<UserId> mayStay,
    boolean allMayStay) {}
