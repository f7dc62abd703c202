"""The C library, and the values that cross to it."""
