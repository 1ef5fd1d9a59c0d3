package org.chainmail.wire.directory;

import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Revocation;

/** A server's copy of the authority's directory, which something keeps up to date. */
public interface DirectoryCopy {
  DirectoryState directory();

  /** Where devices find the authority's hosts. */
  List<HostAndPort> authority();

  /** The listener is called on any thread, for each certificate that arrives from now. */
  void onCertified(Consumer<Certificate> listener);

  /** The authority is told, so that a device in use can be told from one that is not. */
  void noteUse(Certificate device);

  /** The authority is told, so that it can say whom a higher level would shut out. */
  default void noteSupport(Certificate device, Level highest) {}

  /**
   * For the authority's log, before a command is run. Gives the means to say what to log of it in
   * the end, if anything. Both block for the disk.
   */
  default Consumer<Optional<String>> beginAct(
      Certificate operator, String action, String detailAfterACrash) {
    return _ -> {};
  }

  /** An authentic word of a higher level, from another than the authority. Blocks for the disk. */
  default void overhearLevel(Revocation signed) {
    directory().activeLevel().learn(signed);
  }

  /** Whether it can count on hearing in a moment of all that the authority has signed. */
  default boolean isInTouch() {
    return false;
  }

  /** Present while the copy is not being kept up to date. */
  default Optional<String> whyNotFollowing() {
    return Optional.empty();
  }

  /** Present while it cannot tell who is revoked: until a whole copy is here, or on a full disk. */
  Optional<String> whyNotReady();
}
