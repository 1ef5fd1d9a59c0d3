package org.chainmail.storage;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;

/** A real folder that skips its syncs, counts what is written, and can stop as if killed. */
final class WatchedFolder {
  private static final Set<String> CHANGES = Set.of("create", "append", "rename", "delete");

  final Folder folder;
  long writtenBytes;
  int changesLeft = Integer.MAX_VALUE;

  WatchedFolder(Path path) {
    folder = watch(Folder.class, new DiskFolder(path));
  }

  private <T> T watch(Class<T> type, Object real) {
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          if (method.getName().startsWith("sync")) {
            return null;
          } else if (CHANGES.contains(method.getName()) && changesLeft-- <= 0) {
            throw new StorageException(StorageException.Cause.DISK, "killed");
          } else if (method.getName().equals("append")) {
            writtenBytes += ((ByteBuffer) arguments[0]).remaining();
          }
          try {
            Object result = method.invoke(real, arguments);
            return result instanceof Folder.File ? watch(Folder.File.class, result) : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }
}
