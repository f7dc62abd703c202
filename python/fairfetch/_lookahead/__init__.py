"""Reading a loader's next batches early."""
