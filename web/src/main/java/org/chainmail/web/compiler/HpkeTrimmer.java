package org.chainmail.web.compiler;

import java.util.Map;
import org.bouncycastle.crypto.hpke.HPKE;
import org.teavm.model.BasicBlock;
import org.teavm.model.ClassHolder;
import org.teavm.model.ClassHolderTransformer;
import org.teavm.model.ClassHolderTransformerContext;
import org.teavm.model.MethodHolder;
import org.teavm.model.instructions.SwitchInstruction;
import org.teavm.model.optimization.UnreachableBasicBlockEliminator;

/**
 * Leaves Bouncy Castle's HPKE with the one suite that is used, or every curve would be in the
 * download. Each of these classes switches on an algorithm's id, and now refuses all others.
 */
public final class HpkeTrimmer implements ClassHolderTransformer {
  private static final Map<String, Short> KEPT =
      Map.of(
          "org.bouncycastle.crypto.hpke.HPKE", HPKE.kem_X25519_SHA256,
          "org.bouncycastle.crypto.hpke.DHKEM", HPKE.kem_X25519_SHA256,
          "org.bouncycastle.crypto.hpke.HKDF", HPKE.kdf_HKDF_SHA256);

  @Override
  public void transformClass(ClassHolder type, ClassHolderTransformerContext context) {
    Short kept = KEPT.get(type.getName());
    for (MethodHolder method : type.getMethods()) {
      if (kept != null && method.hasProgram()) {
        for (BasicBlock block : method.getProgram().getBasicBlocks()) {
          if (block.getLastInstruction() instanceof SwitchInstruction choice) {
            choice.getEntries().removeIf(entry -> entry.getCondition() != kept);
          }
        }
        new UnreachableBasicBlockEliminator().optimize(method.getProgram());
      }
    }
  }
}
