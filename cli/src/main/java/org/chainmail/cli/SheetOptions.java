package org.chainmail.cli;

import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.authority.lists.SheetFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** How to read a staff list or a rota. */
final class SheetOptions {
  static final class Encoding implements ITypeConverter<Charset> {
    @Override
    public Charset convert(String name) {
      Charset known = Charset.forName(name, null);
      if (known == null) {
        throw new TypeConversionException(
            "there is no encoding '%s'. Give one such as windows-1252".formatted(name));
      }
      return known;
    }
  }

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      converter = Encoding.class,
      description = "Of a list that is not Unicode, such as windows-1252.")
  Charset encoding = SheetFormat.USUAL.encoding();

  @Option(
      names = "--user-column",
      paramLabel = "HEADING",
      description = "Default: the one headed user, login or email.")
  @Nullable String userColumn;

  @Option(
      names = "--ignore-column",
      paramLabel = "HEADING",
      description = "A column of the list that is to decide nothing. May be repeated.")
  List<String> ignoredColumns = new ArrayList<>();

  SheetFormat format() {
    return new SheetFormat(encoding, userColumn, ignoredColumns);
  }
}
