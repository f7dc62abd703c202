# Columns that came in another order were mixed

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** `store` of two DataFrames as chunks put prices among the ages. So did a write of records whose fields were in another order.

**Cause.** NumPy goes by places alone.

**Fix.** A name that moves to another place raises. Other names are still taken by place.

**Test.** `test_chunks_keep_each_column_in_its_place` and `test_writes_keep_each_field_in_its_place`.

**Cost.** None.
