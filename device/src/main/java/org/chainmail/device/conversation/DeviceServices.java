package org.chainmail.device.conversation;

import java.util.function.Supplier;
import org.chainmail.client.Arrival;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.VerifiedDeliveries;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.history.Foreground;
import org.chainmail.device.sending.SendingServices;
import org.chainmail.device.syncing.ShardSync;
import org.jspecify.annotations.Nullable;

/** What a device has one of, for {@link ActiveConversation} to hand to the parts that need it. */
public record DeviceServices(
    WrappingKey wrappingKey,
    @Nullable VerifiedDeliveries verified,
    Verifier verifier,
    ShardSync sync,
    FirstFetch firstFetch,
    Foreground foreground,
    HeadFindings findings,
    Supplier<Arrival> now,
    ConversationState.Shared shared,
    SendingServices sending,
    Summaries summaries,
    ActiveConversation.Features features) {}
