# A zero position in XMP was refused, and two positions passed

**Found by.** Independent checks by a model.

**How it showed.** A file whose XMP held a position of zero was refused as having one. By reading, metadata between a JPEG's scans, and any in a BigTIFF, was sent.

**Cause.** `Photos` looked for the name of the field and not its value, copied all that follows a JPEG's first scan, and did not know BigTIFF.

**Fix.** `Xmp` reads the values. Segments between scans are filtered as those before them are. A BigTIFF is refused, and so is a video with one of Apple's `mebx` tracks that names a location.

**Test.** `PhotosTest`, with files made by hand.

**Cost.** A BigTIFF must be saved in another format first.
