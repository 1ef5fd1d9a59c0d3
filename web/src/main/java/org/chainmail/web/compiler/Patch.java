package org.chainmail.web.compiler;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a class {@code org.chainmail.web.patch.FooPatch}, whose public methods the browser runs in
 * place of those of {@code Foo}, or gains if TeaVM's {@code Foo} lacks them. Each is static, and
 * takes the receiver first, unless it is marked {@link Static}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Patch {
  /** The binary name of the class that is patched. */
  String value();

  /** The patched method is static too. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.METHOD)
  @interface Static {}
}
