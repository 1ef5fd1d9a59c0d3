# A JPEG-LS picture lost its frame header

**Found by** an independent check by a model. It was saved without its width, height and depth. The bytes were compared, and no decoder was run.

**Cause.** It begins as any JPEG does, and every unknown marker above 0xffe0 was dropped as metadata.

**Fix.** Its frame, parameters and transform of colours are kept.

**Test.** `PhotosTest`.
