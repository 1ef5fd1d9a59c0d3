package org.chainmail.device;

import java.util.function.Supplier;
import org.chainmail.client.Arrival;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.history.Foreground;
import org.chainmail.device.link.RelayConnection;
import org.chainmail.device.sending.SendingServices;
import org.chainmail.device.step.Listeners;
import org.chainmail.device.step.Steps;
import org.chainmail.device.syncing.ShardSync;

/** What a device has one of, for {@link ActiveConversation} to hand to the parts that need it. */
record DeviceServices(
    Setup setup,
    Steps steps,
    Listeners listeners,
    RelayConnection relay,
    Verifier verifier,
    ShardSync sync,
    Foreground foreground,
    HeadFindings findings,
    Supplier<Arrival> now,
    ConversationState.Shared shared,
    SendingServices sending,
    SpareKeys spareKeys,
    Supplier<Escalations> escalations,
    Supplier<Restoration> restoration) {}
