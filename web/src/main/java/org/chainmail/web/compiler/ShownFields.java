package org.chainmail.web.compiler;

import org.teavm.extension.spi.reflection.SimpleReflectionPolicy;

/** Keeps the names of the fields of the records that the page is sent as JSON, and of no others. */
public final class ShownFields extends SimpleReflectionPolicy {
  @Override
  protected void setup() {
    selectClasses(
            type ->
                type.name().startsWith("org.chainmail.page.Shown$")
                    || type.name()
                        .matches(
                            "org\\.chainmail\\.web\\.worker\\.(Entrance|SharedPc|ProviderRoutes)\\$[A-Z]\\w*")
                    || type.name().endsWith(".Spans$Span")
                    || type.name().endsWith(".MessageSearch$Match"))
        .reflectableFields(INSTANCE);
  }
}
