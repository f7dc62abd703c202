"""How tables are stored, indexed, stepped and snapshotted."""
