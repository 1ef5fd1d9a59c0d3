# Files went without their caption

**Found by.** An independent check by a model, of 0.4.0.

**How it showed.** Three files were sent with "do not treat on these". The first was cancelled, and the others arrived.

**Cause.** Further files were stopped only if the first upload failed. A cancel did not stop them. Nor did anything once the words had reached the outbox, where they can still be cancelled, expire or be refused.

**Fix.** A further file waits until the message with its words is saved, and stops on any other outcome.

**Test.** `UploadsTest`.
